# The second radio protocol

## The problem

The release's slowest 1% were rooms three hops out that queued behind each other: 92% of the tail, from 10% of the firings. A firing took 57 ms
of airtime, and a model said that 8% less would buy about 10% of p99. The release also collapsed past about 70% of a channel, because nothing
paced what came up: reports, votes and asks each repeated on the device's own timer, and crowded out the answers that would have ended them.

Figures here are from `rouse sim`. "PEAK" is `benchmarks/tune measure TABLE PEAK 100 32`: 32 sites of 6 cells, 154,232 firings, pooled. Two
tables differ by about 1 ms of p99 there by chance. [Benchmarks](../docs/benchmarks.md) has the figures from real processes.

## What was built (41506e5e)

| step | why |
|---|---|
| Short frames: a vote in 2 bytes, an outcome in 2 or 3 a device | Each hop costs 2.2 ms and 32 µs a byte. |
| The gateway sends each device its timers, as a **brief** | Only the gateway knows the path and the load. It then also knows when the device listens. |
| A reporter takes its room's call as its receipt, and sleeps until its outcome is due | Most of a sensor's charge went on listening for "logged". |
| Repair by probability (`Chase`) | A missing vote means asleep, lost or on its way, and each has its own cheapest cure. |
| Acknowledgements wait up to 3.6 s for a ride | The next vote acknowledges the last commit for nothing. |
| A device that nobody answers goes quiet, by how long its own frames queue | This is what ends the collapse. |

On one site of 21 cells the first run gave a p99 of 227 ms and 921 µC a firing, where the release gave 242 ms and 1,193 µC.

Short numbers went into the Spin model (`model/short-numbers.pml`) first, and it found a counterexample to my first rule for honouring one. The rule in
[the protocol](../docs/radio-protocol.md) is the amended one.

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

## Why it stops short of 215 ms

Real processes with 300 cells are about 7 ms slower at the median than these small simulated sites, and 16 ms at p99. Doors gained nothing: the p99 of
`admit` went from 242 to 258 ms, and is now the worst of any rule. The likely cause is that a busy door's reader takes the last firing's call for its receipt.

Of about 45 ms of airtime a firing, 18 are blind copies of outcomes, 12 votes, 7 reports and 4 prepares. Whatever adds a frame to hurry one
room slows the rooms behind it by as much, as every row under "What lost" shows. The remaining waste is copies that nobody needed, and neither end can know which.
Going lower needs something that the hardware model does not have, such as link-layer acknowledgements or a call that carries a bit.

On `csma` the same holds more strongly. Collisions take a far path's delivery to about a third, the gateway answers with about 12 copies of a commit,
and those collide with the next room's votes. The next thing to try is a schedule: slots for answers, and silence from the gateway during them.
