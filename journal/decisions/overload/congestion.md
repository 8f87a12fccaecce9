# The collapse was congestion

**Problem.** With [credits](credits.md), simulated coordinators at a quarter of their processor time kept 57% of the load, and real ones 1 to 3%.

**How it was found.** A profile showed nothing but flat, cold code. Counting what a real leader of 20 cells read did:

| a second | calm | starved, with credits |
|---|---|---|
| batches from gateways | 540 | 500 to 1,100 |
| offers in them that cover no prepare | 280 | 600 to 1,300 |
| the mesh's beats, probes and relays | 40 | 150 to 650 |
| a turn of the loop | under 1 ms | 0.8 to 4.5 s |

Credits held back new reports only. Devices repeat a lock until it is answered, and gateways passed each repeat on. Unanswered gateways probed for other routes, asked every member, gave up, and got rosters.
So a starved leader was sent more than a calm one, and `safety` waited in the same queue.

**Wrong guesses.** That buildings went round during the shortage: here they moved only as it ended, to the node that caught up first. That the bench's stops set off time-outs: they last about 30 ms.

## What was changed

| cause | change |
|---|---|
| Repeats | `RepeatFilter` |
| Heartbeats, acknowledgements and news, each in a message | One batch a second carries them (`beat_ms`). Both ends and the mesh allow for that. |
| One queue | `UnreadBatches`, which the log and `safety` pass. `safety` does not wait for the log's beat, which is now 40 ms. |
| A second event's offer forced its report through | A waiting report keeps several offers. |
| Transactions that waited at the leader took the whole window | Reports get a tenth to a half of it. |
| With the newest first, an event was passed over for 35 s | After 10 s a firing goes first. |
| A turn of 25 ms is less than a shared core gives, so the window stayed at two | 50 ms |
| Hand-overs at the start and end of a shortage of all | `LeaderEligibility` waits those out. Two very late samples are enough to lengthen the elections' time-outs. That last change came after the full-size runs, and is unmeasured there. |
| The compiler throws code away when a branch first runs | `-XX:PerMethodTrapLimit=0 -XX:PerBytecodeTrapLimit=0` |
| A starved gateway spent all its time opening repeated frames | `FrameQuota`, and strain rises faster in long turns. |

## Every small run

Single runs of `benchmarks/overload`, on five cores of a busy machine whose speed varied about twofold. Each row adds to the one above it. [The full-size runs](../../../docs/reference/benchmarks.md#overload) are worse for coordinators.

| | commits a second | `safety` p99 |
|---|---|---|
| Coordinators at a quarter, 60 cells, 400 a second | 5, 11 | endless |
| and the first three changes | 38 | 2.7 s |
| and the compiler's options, with two compiler threads | 108 | 0.6 s |
| or in their place all compiler threads at nice 19 | 71 | 2.9 s |
| One building on 0.35 cores, 400 a second, as in the third row | 92 | 0.7 s |
| and several offers, half of the window for reports, and 50 ms | 147 | 0.8 s |
| the same at 150 and 1,200 a second | 104, 82 | 0.7, 1.1 s |
| At 1,200 an hour later, with all changes, on a busier machine | 33 | 1.4 s |
| and samples admitted only as fast as rounds end (not kept) | 21; 11 under the profiler | 4.7 s; 3.8 s |
| or in its place up to 32 unread batches a turn, and no longer four. TLS had become cheaper too, and the machine quieter. | 203 | 0.7 s |
| the same at 400 a second, on a new seed | 150 | 0.8 s |
| Gateways at three tenths, 60 cells | 112; 7 once they had become cheaper, and so got less | 5.5 s; endless |
| and faster strain, with rare heartbeats | 7 | endless |
| and `FrameQuota`, with the compiler's options | 95 | 2.0 s |
| Coordinators at a quarter, 70 cells in five buildings, all changes | 94 | 1.0 s |
| and the optimising compiler and background threads at nice 15 (not kept) | 146 | 2.1 s |
| Without that, on a new seed and the newest build, whose quarter is a seventh smaller | 69 | 2.1 s |

The two gateway runs at 7 a second missed the action bound. No other failed a check.

## Costs

The compiler's options cost a calm coordinator about 7% more processor time. They cut the compiler's share of a starved gateway from 42% to 11%, in the run that also brought `FrameQuota`.
A lower priority gave more commits, but also stalls of over a second, by guess while such a thread held a lock of the virtual machine. So it was not kept.

## Probes, copies and an age counted twice

A real coordinator with a tenth of its processor time was sent up to 1,100 requests to relay and 800 messages of the mesh a second, by the gateways of 80 cells. A gateway was patient only with a leader that had just told it to be.
At a quarter, on 120 cells, a commit waited about 200 ms in the log, and the five slowest `safety` firings had all asked their detectors again. The reactor had half of the node's time, the compilers a fifth, and the collector 6%.

| cause | change |
|---|---|
| Ten rounds of probes a second to each slow coordinator, and detours through the others | A probe carries its time. One that returns late by the direct route ends any detour, and stops the probes for eight such trips, 3 s at most. Unanswered probes back off to one a second. |
| After 500 ms of silence, a batch went to every member at each tick | While a leader is known, the others get two a second. |
| An offer's age had both its batch's transit and the leader's worst lateness | Only the transit counts. It is bounded by the leader's own stamp, so it includes every wait. |

These are all the runs of `benchmarks/overload coordinators --cells 80 --cores 0.42`, on seeds 51 and 52, in turns on eight cores of a busy machine. What the coordinators used before shows how its speed varied. No check failed.

| build | cores before | commits a second | `safety` p50, ms | p99, ms |
|---|---|---|---|---|
| Before | 2.48, 1.75 | 24, 108 | 1,387, 487 | 4,626, 2,310 |
| **The three changes**, as kept | 1.90, 1.82 | 60, 78 | 582, 483 | 1,912, 1,535 |
| and one reactor thread while its threads share less than a core | 2.16, 2.15 | 59, 49 | 486, 603 | 1,186, 2,062 |

The p99 was lower on both seeds, and is still over the target of 1 s. The machine's speed could explain much of that, and no gain in commits is shown. The changes were not measured apart, nor on 150 or 300 cells: six such runs were cut off before their reports.
The limit on threads was not kept, as its gain is within the noise and no simulation covers it. The commit "Try one reactor thread while its threads share less than a core" has it.

The price is that a link which is cut just after a late probe gets its detour up to 3 s later.

## What is left

- Compiling, collecting and snapshots take half of a starved coordinator's time, and no window limits them.
- Each report that waits still costs the leader the release of its offer, and of its lapse. At ten times its capacity they were half of the items that it read in the first 8 s, until the sensors stopped offering. A gateway cannot release one, since the number must be spent in the log.
- A vote needs all of its device's samples logged, so nearly every event is logged, served or not.
- Near its capacity a leader served only 59% to 67% of a load that it later outran. Its first seconds go on the queue from before the limit, and on cold code.
