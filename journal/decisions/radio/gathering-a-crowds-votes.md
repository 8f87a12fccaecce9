# A far crowd's votes are drawn by calls

**Problem.** Two fault tests flipped with any change of timing, because their rules were near what a cell carries: 90 far dampers with hidden pairs, and 70 far sensors in each of two cells. One round that failed was usually followed by more.

**What the traces showed.** Calls alone drew about 28 votes a second where frames collide, and 70 where they queue. Both are near their bounds. But a fifth of a crowd fell back on prepares in frames, which drew 7 a second:

- A device that had not answered ten calls was taken to be unable to. In a crowd, one in nine is just that unlucky.
- A device repeated a lost vote only at a call within about 0.4 s of it. And a prepare told it to rest, after which it repeated at none.
- Some had lost their briefs, which [had gone unmarked](marked-lives.md).

Besides, the copies of a crowd's commit kept as far apart as the rush's own losses suggested: 20 frames a second.

**Decision.** A crowd's device gets about twenty calls, and repeats at calls for twice as long. Three hops out or more, it is asked by calls alone on a queued channel too, and its first prepare does not send it to rest. Reservations last through a crowd's outcome.

| runs that were late | before | with the marks mended | with all |
|---|---|---|---|
| 90 dampers, hidden pairs | 5 of 60 | 4 of 80 | 0 of 48 |
| Their median wait | 5.6 s | 5.5 s | 4.7 s |
| 70 sensors in each of two cells | 11 of 40 | 5 of 24 | 3 of 32 |
| Round of 200 far dampers, median | 3.8 s | | 3.3 s |
| Extra charge of those runs | 3.4 C | | 4.2 C |

So far crowds pay a fifth more charge. The changes gain little one by one, since each alone leaves another way into the frames. With 80 sensors, calls alone failed 45 rounds of 100, and 2 of 65 once they also lasted longer and prepares did not bring rest.

**Tried and dropped.**

| | result |
|---|---|
| Wider turns, less overlap of answers, fuller frames | No gain in 24 runs each. The channel is like ALOHA at its flat optimum. |
| Reservations until the last vote, with two copies | As good with hidden pairs. Without them, a read of 43 sensors was late in 15 runs of 16, against 8. |
| The same for crowds two hops out | One device listened for 645 ms, over its test's 600. |
| Telling briefs more surely | No gain. |

A wrong guess cost the first dozen trials: they were judged by the firing's wait, of which the commit's copies were a third, and not by the round.

**What is left.** A read whose first pass takes over 1.9 s never catches up. Asking again needs a call and a frame, and yields 40 votes a second. So [`plan` refuses such rules](refusing-wide-rules.md).
