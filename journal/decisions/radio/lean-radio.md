# The second radio protocol

## The problem

The release's slowest 1% were rooms three hops out that queued behind each other: 92% of the tail, from 10% of the firings. A firing took 57 ms
of airtime, and a model said that 8% less would buy about 10% of p99. The release also collapsed past about 70% of a channel, because nothing
paced what came up: reports, votes and asks each repeated on the device's own timer, and crowded out the answers that would have ended them.

Figures here are from `rouse sim`. "PEAK" is `benchmarks/tune measure TABLE PEAK 100 32`: 32 sites of 6 cells, 154,232 firings, pooled. Two
tables differ by about 1 ms of p99 there by chance. [Benchmarks](../../../docs/reference/benchmarks.md) has the figures from real processes.

## What was built (41506e5e)

| step | why |
|---|---|
| Short frames: a vote in 2 bytes, an outcome in 2 or 3 a device | Each hop costs 2.2 ms and 32 µs a byte. |
| The gateway sends each device its timers, as a **brief** | Only the gateway knows the path and the load. It then also knows when the device listens. |
| A reporter takes its room's call as its receipt, and sleeps until its outcome is due | Most of a sensor's charge went on listening for "logged". |
| Repair by probability (`MissingAnswer`) | A missing vote means asleep, lost or on its way, and each has its own cheapest cure. |
| Acknowledgements wait up to 3.6 s for a ride | The next vote acknowledges the last commit for nothing. |
| A device that nobody answers goes quiet, by how long its own frames queue | This is what ends the collapse. |

On one site of 21 cells the first run gave a p99 of 227 ms and 921 µC a firing, where the release gave 242 ms and 1,193 µC.

Short numbers went into the Spin model (`model/short-numbers.pml`) first, and it found a counterexample to my first rule for honouring one. The rule in
[the protocol](../../../docs/reference/radio-protocol.md) is the amended one.

## Tuning

The scheduler has 28 constants in a table. `benchmarks/tune` nudges all of them at random, both ways, on a new site each time (SPSA).

| table | PEAK p50 / p99, ms | half applied p99, ms | µC |
|---|---|---|---|
| By hand (8 sites) | 64.3 / 236.6 | | 954 |
| After a search, of 12 trials a round | 62.8 / 231.5 | 51.0 | 928 |
| Near rooms thrifty and far ones not, by hand | 64.9 / 230.4 | 51.0 | 900 |
| The reporter wakes sooner where its outcome comes sooner (e828f103) | 64.5 / 228.3 | 47.0 | 924 |
| After 55 more rounds (1cfb5c16; 24 sites) | 63.3 / 225.4 | 51.7 | 895 |
| Voters wake in time for the first copy (5245f251; the same 24) | 61.9 / 223.1 | 50.4 | 904 |

I expected far more from treating near and far rooms apart. It gave 3 ms. The surface is flat: each constant trades airtime against waiting,
and the channel prices both about the same. A first search with a step of 3 only wandered; 0.7 to 1.2 works.

**Tuning for the peak broke the rough cases.** With the searched values, `read-all` took up to 29 s and `shared-fan` served 91%, where the hand
table took 1.5 s and served all. The likely cause is that calls could run 110 ms ahead of the channel, and not 30. That is harmless with three rooms waiting
and ruinous with 200 devices. A swamped cell now has a column of its own, which the search does not touch (fc267526).

## What lost

| idea | p99, ms | against | why |
|---|---|---|---|
| A reporter with an earlier lock distrusts the first call, and new events are not spaced by the queue | 230.8 | 228.3 | Busy doors with a late report are a fifth of the tail, but the repeats cost the others more. |
| The same, and reports repeat sooner in a queue | 232.4 | 228.3 | Likewise. |
| A vote that crossed its outcome in a queue is no request for it | 228.8 | 228.3 | No gain, but kept: it stops a series of copies from starting again. |
| A call of its own for a reporter's receipt, at once | about +14 | | The room's call was about to be wanted, and had to wait behind it. |
| `csma`: fewer blind copies on bad paths | 502 | 494 | Each missed commit then costs a long ask. |
| `csma`: a longer guard after a vote | 533 | 494 | |
| `csma`: calls wait for an emptier channel | 502 | 494 | |
| `csma`: reports repeat later | 505 | 494 | |
| `csma`: outcome copies 25 ms further apart | 495 | 494 | Half-applied time rose from 85 to 145 ms. |

Those were switches of a line or two, and were not committed. The `csma` rows are 8 sites.

**A crowd that repeats its votes at calls** (e85646b5, undone in ac37e73b) was to save the prepares, a quarter of the airtime of 200 far
dampers. Their votes came in 4.0 s instead of 4.3. But a call says nothing of why it is made, so the call for the commit drew votes again. The
near crowd's last damper acted after 5.9 s instead of 1.7.

Earlier wrong turns, before the first commit:
- Briefs filled whole frames after a cold start. A frame now takes two, and none in a crowd.
- Withdrawing a device's invitation after 12 silent tries flapped under bursts. It now waits until the device counts as silent.
- A frame that CSMA gave up on counted as congestion, and sent healthy devices quiet.

## Faults that the traces showed

- **A device that missed its invitation was slow for a minute.** Briefs are never acknowledged, and 3% are missed. The gateway went on expecting
  votes at calls, and the room took about 110 ms in place of 57. Three asked votes in a row now bring the brief again.
- **The last voter of a room slept through the first copy of its commit.** It napped 3 ms for the decision, and a quick shard takes less. I found
  this only because a test's brief never arrived. No search could have found it, as the nap was no knob.
- **In an overloaded cell, outcomes filled every frame,** and a `safety` prepare waited 700 ms for room. It is now packed first.
- **After a power cut a smoke alarm's reading waited 2.2 s** behind its own four boot samples, as a quiet device sent only four.
- **Stragglers slept through an empty channel.** One frame that had queued for 250 ms put the next off by 4 s. A quiet device that finds the channel
  clear again now repeats soon.
- **A crowd was called faster than it could be asked.** Holding calls to 15 ms ahead of the channel cut a device's mean awake time from 259 to
  198 ms, and costs 20% in time, for 120 actuators without a group.

## A second look at the tail

At 1cfb5c16 real processes with 300 cells gave 241 ms, 16 more than the small sites that I tuned on, and `admit` was worse than the release. I had
blamed busy doors that take the last firing's call for their receipt. That guess was wrong.

**Entrances never used their offers.** Splitting the tail by rule on 84 cells showed far doors with a p90 of 252 ms, against 181 on 6 cells. Two doors of 189 made
a fifth of the tail, and both counted in another building, which a site of one building cannot show. Their reader's shard released the offer 4 ms
before the rule's home asked for it. The door then paid a release, a call and a second vote, and waited up to 200 ms for its napping reader. Keeping the offer (767c1553)
took that site of 63 cells from 234 to 217 ms. Firings that waited for [a turn](channel-turns.md) lost their offers in the same way. Keeping those took far links from 91.2% within
1 s to 98.1%, and load 1.6 from 295 to 285 ms.

I then tried ideas in a small model of one cell, which plays 120,000 firings in 3 s. Its p99 is good to about 2 ms.

| in the model, from 219 ms | p99, ms | |
|---|---|---|
| Young near firings wait while a late one gathers votes | 213 | Built (e009753f). |
| A late firing's devices are asked sooner | 216 | Built. |
| A device puts its next copy off by the time that the last one queued | 216 | Built. |
| Spare copies yield by the airtime that awaited votes need | 216 | Built. |
| All of those, after a search | 213 | They overlap. |
| A late firing's commit is repeated faster | 226 to 231 | Lateness comes with a full channel, so haste makes it worse. |
| A late firing's prepares go into a longer queue | 230 | Likewise. |
| A device drops its second copy after a wait of 1, 3 or 7 ms | 228, 221, 219 | |
| Firings are admitted by their slack | 216 to 221 | |
| A device votes again only when it is called by name | 3 less | The board does not say which address woke it, and I left the hardware as it is. |

In Rouse itself, on 94,000 firings, taking out the first, third or fourth of those costs 2 ms each. These gained nothing that 75,000 firings could show:

| in Rouse | p99, ms | against |
|---|---|---|
| 550 more trials of the tuner | 218.5 | 218.4 |
| No heartbeat probes at all | 219.4 | 218.4 |
| Reports that repeat sooner | 218.7 | 218.4 |
| A reporter with an earlier lock distrusts the first call | 220.5 | 218.4 |
| No votes again at calls | 222.8 | 218.4 |
| The model's own best constants | 233.9 | 223.9 |
| Commits to neighbouring addresses in 1 or 2 bytes (7be23794, undone in the next commit) | 218.8 | 218.4 |

The last surprised me, since one more byte an item costs the model 6 ms. The model also gains 6 ms from knowing each path after 300 frames and not 6, so a
site that has run for an hour should be a little quicker than any 40 s benchmark.

### Where frames collide

I gave the model the contended channel. It then had 484 ms where Rouse had 487. A search over 120 constants brought it to 410 ms on 300 cells, and 245 ms when idle.
So no constants for this kind of protocol reach 330. Turns do not help as much as I had hoped: four far voters who all speak at once get as many
votes through in a millisecond as four who take turns, because a turn is wasted on a device that missed its call. One flow at a time would make the
channel carry about 1.7 times the queue's airtime with hops a fifth slower, which by the figures for load 1.6 is about 350 ms.

With hidden senders the cell did collapse, by a loop: collisions looked like bad paths, so both ends sent more copies. Losses beyond 20% a hop now count as
collisions, and spread the frames. That took 96.9% within 1 s to 99.1%.

That did not save a cell of 120 devices six hops out, which the soak found. I suspected the devices' own repeats, and slowed those. That alone cured nothing. I later took it out, hoping to speed a crowd's stragglers; they were no quicker, `JammedCellTest` failed, and it went back in. Counting the frames by
state showed that five in six answered the gateway's calls: it named 190 devices a second while 5 frames got through. Its own frames left at once, so it
took the channel for empty, and it ignored gaps of over 16 frames as boots. Slowing every answer by the spread ended that collapse, but took the
hidden peak from 99.1% to 95.8%. Slowing them only once fewer than one frame in four arrives leaves that peak as it was. Soak seed 1050502 went from 98 commits and 415 aborts to 151 and 1.
It is still slow, and on like seeds a lock still outlasts 30 s now and then, since a lock whose vote never arrived ends only when its device is heard.

| `csma`, on 38,000 firings | p99, ms |
|---|---|
| Before these changes | 478 |
| Repairs by calls alone, with no prepares | 488 |
| No turn before a repeated vote | 481 |
| Single copies of votes too | 475 |
| As built (28,000 firings) | 464 to 475 |

### Bursts

Blind copies end after about 150 ms, which is one burst, and a device had often used its three asks before its outcome was decided. Seven asks took the p99 from 917 to
828 ms. More copies, further apart, gave 806 and were not kept. Most of what is left is a firing that meets two or three bursts in a row.

## Why it stops short of 215 ms

Real processes with 300 cells give 222 ms, within a few ms of what the simulation gives at that size.

Of about 45 ms of airtime a firing, 18 are blind copies of outcomes, 12 votes, 7 reports and 4 prepares. Whatever adds a frame to hurry one
room slows the rooms behind it by as much, as every row under "What lost" shows. The remaining waste is copies that nobody needed, and neither end can know which.
Going lower needs something that the hardware model does not have, such as link-layer acknowledgements or a call that carries a bit.

