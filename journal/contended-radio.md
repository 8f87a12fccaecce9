# A radio on which frames collide

**The problem.** The simulated data channel was a perfect queue, and the protocol had been tuned on it. It has a whole room answer a wake call at the same
instant, which costs nothing in a queue. On a real 802.15.4 radio two such answers draw the same backoff one time in eight.

## Choices
| choice | why |
|---|---|
| Our own CSMA-CA, checked against ns-3 | It must run on the virtual clock and in real time, and give one record for one seed. |
| A collision loses every frame, everywhere in the cell | Capture needs positions and powers, which a scenario does not have. This is the harsher side. |
| Hidden pairs are a hash of the seed and the two radios | No table to build, and a process that restarts gets the same pairs. |
| Fragments are cut for the smaller payload on both radios | Few items need fragments, and the gateway's books then need not know the radio. |

## Version 1 of the protocol on it
Commit `f950e13`, whose protocol is that of 0.1.0, not retuned. `campus-peak --cells 21` under `rouse sim`, about 17,000 firings a run. Charge counts commits from time 0.

| radio | seed | served | within 1 s | p50, ms | p99, ms | µC a firing | longest lock, s | violations |
|---|---|---|---|---|---|---|---|---|
| queue | 101 | all | all | 65 | 274 | 1,307 | 1.7 | |
| | 102 | all | all | 66 | 276 | 1,292 | 1.0 | |
| | 103 | all | 99.99% | 72 | 272 | 1,373 | 1.7 | |
| csma | 101 | 97.9% | 96.7% | 109 | endless | 3,268 | 5.9 | |
| | 102 | 98.9% | 97.9% | 116 | endless | 3,277 | 8.2 | |
| | 103 | 99.0% | 97.6% | 131 | endless | 3,558 | 6.3 | |
| csma, `hidden: 0.3` | 101 | 91.5% | 84.4% | 191 | endless | 6,729 | 38.1 | `lock-bound` 1, `action-bound` 4 |
| | 102 | 89.1% | 81.0% | 218 | endless | 7,351 | 17.7 | |
| | 103 | 87.7% | 78.0% | 267 | endless | 8,154 | 36.5 | `lock-bound` 3, `no-match-forgotten` 1 |

No safety promise broke. With hidden pairs the time bounds did.

**What I got wrong.** An earlier sketch of such a channel had given a p99 of 668 ms and 2,200 µC, so I first took these figures for a bug in the channel.
The [comparison with ns-3](../docs/how-it-works/hardware.md#against-ns-3) says otherwise: on plain traffic the delays agree, and at light loads ours loses up to twice as many frames,
as a channel without capture should. Four devices three hops out that answer together lose 60% of their frames here, and 45% in ns-3. Why the sketch was milder is not known.
