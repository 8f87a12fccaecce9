# A shorter path for a firing

**The problem.** A firing cost the leader's thread about 250 µs. The aim was half, for 8,000 firings a second on one thread. **It was missed: about a fifth went.**

**The roofline.** Parsing, building and encoding today's messages, and building and applying today's facts, take 42 µs with no logic at all. With the least logic that is an estimated 65 µs, or 15,000 firings a second.

## All together

`rouse shard-bench` on `campus-peak` with seed 4242, which nothing was tuned to. The commits before and after ran alternately on a 32-core AMD EPYC virtual machine, the three sites side by side. Each cell has the leader's µs for a commit in the three runs.
In the last run after, the machine waited 43 s for its host. Every run of a site made the same number of commits, and no abort.

| site | before | after | medians | bytes of log a commit |
|---|---|---|---|---|
| 150 cells | 336, 292, 333 | 270, 233, 319 | -19% | 876, 764 |
| 150 cells, `--ordered` | 364, 305, 329 | 278, 276, 335 | -16% | 706, 633 |
| 900 cells | 302, 303, 383 | 240, 243, 365 | -20% | 790, 748 |

## Each lever by itself

`rouse shard-bench` on `campus-peak`, seed 7: the leader's processor time for a commit, over the later half of 150 s. Each pair ran side by side on a machine with three to five times more threads than cores, where like runs differ by a tenth.
A checksum of all entries and messages showed whether a change kept the behaviour.

| lever | before, after (µs) | notes |
|---|---|---|
| A vote by an offer moves its sensor's watermark | 273, 241 (150 cells, one pair) | The log falls from 887 to 754 bytes a commit. |
| Reviews and bindings do less | 278, 239 (30 cells, one pair) | Same checksum. |
| The judge plays no holds for a device that can meet none | not timed alone | That clause was 4.6% of the `--ordered` profile. |
| Binding `when` and `do` in one request (a bound; not built) | 355, 330 and 384, 375 (30 cells) | Same checksum. [The patch](shorter-firing-one-binding.patch) would let a search choose another match to suit the actions, and blames the wrong step. |

**The watermark.** The history of matches was a fifth of the profile, and its scans looked like the cause. Counting showed why they were long: rules on a window or a hood had 64 steps and were still growing.
A sensor's vote mostly comes as an offer that covers its part. That had been [ruled out as a word of the device](../../mended-bugs/matches-and-time/dead-detector-hides-the-next-fire.md), since the gateway may have held it. But the offer has an age, so it now counts as of then.
Until then a quiet sensor stayed unheard until its heartbeat, up to ten minutes, though it voted every few seconds.

**Reviews.** A line knows whether any of its steps is blind, guessed, late or crowded, and nothing scans it if none is. A rule's five sets of times are arrays. A rule that takes tuples was reviewed whole whenever one of its firings had bound, and now only looks for the next match.
The matcher, the claims and the admission allocate less. These were not timed apart.

## What was not built

| lever | why not |
|---|---|
| A timeline and `LookedBack` only while a line is late | A sensor's line is always unheard since its last word. The reading that shows it to have been late is the one that needs the steps. Leaving the facts out gained 3% as a bound. |
| No messages from a home to itself | The bound above takes one of 4.3 away, with its binding and its judgment, for 2 to 7%. |
| Ticks that visit only what is due | They are 7%, in a dozen duties. The three that walk all devices are 2% together, and each would need an index that every change keeps right. |
| A cheaper trace | It is 3.6%, mostly the first touch of a device's record. |

## Where the time goes now

At 150 cells, in per cent of the leader's thread.

| step | before | after |
|---|---|---|
| Reviews of rules | 25 | 16 |
| The round's requests to its own branch: binding, claims, asking for votes | 22 | 26 |
| The decision, and applying it | 16 | 16 |
| Votes, acknowledgements and logging samples | 9 | 11 |
| Parsing, sessions and encoding | 13 | 15 |
| Ticks | 6 | 7 |
| The rest | 9 | 9 |

No method has over 3%. Protobuf is 16% and hash maps 11%, across all of them. The dearest lines are first touches of a device, a rule or a cell, so the thread mostly waits for memory.
Another factor of two is not in trimming. It needs fewer facts and messages for a firing, which changes formats, or several shards for a building.

**A wrong guess.** That the profiler could also time a change. Under it the first lever showed no gain at all.
