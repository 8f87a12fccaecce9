# The health system, two builds in turns

## The questions

1. [The last calm run](health-system-with-held-stages.md) lost 2.6% of its firings, and the one before 0.04%. Was it the machines or the code?
2. Why does the system lose firings when a data centre and one machine at each site fail?

Neither showed on one machine, where coordinators have cores to spare and no host takes their time. Nor can it cut a disk's power.
A quarter of the system is the least with the same shape: 26 machines, of which six hold four hospitals' coordinators each on four cores.

That layout is full even when calm. So the second question also needs the same system with eight cores on the hospitals' machines, to tell what the faults cost from what the shortage does.

## The answers

1. **The machines.** On the same ones, the old build loses as much as the new.
2. **A room's match lasts about a second, and a change of leader can take longer.** With cores to spare, every loss came within 3.5 s of the cut. Without them, the survivors are overloaded for as long as the fault lasts.

**The targets under faults are missed.** With eight cores, 43 firings were lost, and the hospitals' p99 was 1.43 times the calm one, against none and 1.15. So the whole system was not played.

## Both builds

Seed 9401, calm, with four cores. Each run has 201,504 firings. The hosts' share is that of the nine machines of hospitals' coordinators, as mean and worst, and then of the worst machine of gateways.

| in this order | build | lost | p50, ms | rests for starvation | taken by the hosts |
|---|---|---|---|---|---|
| 1 | `dcab09951` | 4,601 | 187 | 28 | 8%, 20%; 18% |
| 2 | `8821893f4`, before held stages and the intake | 2,064 | 167 | 16 | 5%, 9%; 11% |
| 3 | `dcab09951` | 1,904 | 160 | 14 | 7%, 24%; 11% |
| 4 | `8821893f4` | 6,055 | 191 | 33 | 5%, 8%; 17% |
| 11 | `dcab09951` | 11,243 | 215 | 28 | 8%, 21%; 43% |
| 13 | `8821893f4` | 10,847 | 186 | 23 | 5%, 13%; 54% |

The builds lost 17,748 and 18,966. One build differs sixfold from itself, so a small difference between them would not show. The clinics, whose coordinators have a machine each, lost at most 4 in a run.

The losses have three causes.

- **Cold code fills the machines for about 45 s.** The load goes from nothing to the peak at once, and the measuring begins 40 s later. In one machine's profile from those seconds, the compilers had 37 to 47% of the coordinators' time. Once warm, the machines are still only a quarter idle.
- **[Hand-overs feed on each other](../decisions/replication/patient-heirs.md).** In runs 1 to 4, 61 to 93% of the hospitals' losses came from 2 s before to 10 s after a change of leader there.
- **A starved machine of gateways** loses its own rooms' firings. In run 5 some stayed unserved after it had recovered, which was [a bug](../mended-bugs/radio/sensor-blamed-for-a-slow-gateway.md).

The other runs tried levers, with patience for every leader in all but the last row. None helped.

| runs | lever | lost |
|---|---|---|
| 5, 9 | That patience alone | 3,490, 18,886 |
| 6 | No kept threads, and no gathering of reports | 9,149 |
| 7 | The faults below | 24,910 |
| 8 | Only the quick compiler. It committed a fifth more in the first 15 s, and never caught up. | 10,584 |
| 10, 12 | Patience for heirs only | 1,826, 6,004 |

**Checks failed in six of these thirteen runs.** `honest-doubt` failed in runs 2, 5, 7, 9 and 13: a rule "may have missed" a match, and named a quiet sensor as unheard. `no-bag-blocked` failed in 7, 8 and 9: a door's attempts ran out of time for over 30 s.
Those that I read came while a leader was far behind, which the record does not show as a fault. Neither was traced. The unchanged new build failed no check.

## The faults

For 22 of the 40 measured seconds, a data centre and one coordinator at each hospital had no power, and two hospitals had no line. The record notes those two as `isolate`, so the checks of time excuse them then.

| cores | build | seed | | lost | hospitals' p50, p99 | clinics' | slowest `smoke` |
|---|---|---|---|---|---|---|---|
| 8 | `e41bce76b` | 9402 | calm | **0** of 201,266 | 103, **331** | 231, 536 | 615 |
| 8 | the same | 9402 | faults | **43** | 109, **474** | 224, 546 | 605 |
| 4 | the same | 9401 | faults | 10,671 of 201,504 | 171, never | 251, 1,320 | 1,424 |
| 8 | with patient heirs | 9401 | faults | 139 | 128, 591 | 228, 577 | 723 |
| 8 | the same | 9401 | calm | 6,736 | 160, never | 278, 1,630 | 5,923 |

Each is one run, and passed every check. In the last, a host took half the time of one machine of gateways, which lost 4,311. Most of the rest followed two returns of buildings to a node whose rest had ended.

**The 43.** Each silent leader was replaced within 0.5 s of the cut, and its heir began its first transaction within 0.3 s more.

| lost | in | cause |
|---|---|---|
| 0 | Eight of the twelve hospital buildings that lost their leader, and all clinics | |
| 4 | Two buildings | The gap, and the heir's first two seconds |
| 39 | Two buildings | The heir took its own take-over for starvation, on a machine that was half idle, and handed over again within a second. |

The hospitals' p99 was 347 ms before the cut, 1,063 in the five seconds around it, and 375 for the rest of the fault. So it is the change of leader that misses the target, and not life with two coordinators.
The largest hospital lost no leader in that run, which flatters it. In the run with 139, one heir that had never led anything lost 99, and was behind for 3 s. `WarmUp` plays no stages and no overload.

On the virtual clock, where code is never cold, two hospitals and their clinics served all 20,186 firings with the same coordinators killed or frozen. The p99 was 354 ms when calm, and 357 and 376 with the faults.

## Method

```sh
benchmarks/separate-machines lay-out RUN --names 'machine{}' --ordered --cells 750 --sites 10 --seed 9402   # and its other steps
```

That is 100,000 devices, 39 coordinators and 5,000 firings a second, with 12 ms between data centres and 40 ms to each site. The machines are virtual, with AMD EPYC cores: four for each data centre's coordinator, and eight for 130 cells.
Their traffic passes through tunnels, which took over half a core on each hospital machine. The simulated hardware lagged by 5 to 6 ms at p99 in the first two runs of the last table. Four clusters were held for about 90 minutes, and cost 210 core-hours.
