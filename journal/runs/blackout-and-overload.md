# A blackout, sick gateways and overload, on 0.5.0

**A sick gateway's cell is served in full, and `safety` is on time in a swamped cell. A blackout and overloaded coordinators miss their targets.**

These ran at `a6a2618af`, on [the machine of the peak's runs](the-peak-under-faults.md), side by side on cores of their own. Those of seeds 82001 and 82002 ran beside the peak on 16 cores.
In the runs of 82003 to 82006 on eight cores, the host often took 10 to 30% of the time. No other build ran in turns, so they show neither a gain nor a loss.

Two runs met the minute in which the peak's judges used up the machine's memory. They are marked "stalled", and left out of the manual.

## Everything restarts

`benchmarks/failures blackout --real --cells 12 --seconds 45`. That starts five coordinators and twelve gateways, each a cold process. On eight cores, none was idle while they did.

| seed | cores | first action, s | usual waits, s | served | checks that failed |
|---|---|---|---|---|---|
| 82005 | 16 | 8.3 | 20 | 72% | |
| 82006 | 16 | 7.9 | 25 | 73% | |
| 82007 | 16 | 7.2 | 20 | 75% | |
| 82002 | 8 | 15.5 | 31 | 61% | |
| 82003 | 8 | 18.4 | over 40 | 47% | `action-bound` |
| 82004 | 8 | 18.1 | over 40 | 46% | |
| 82001, stalled | 8 | 14.9 | 35 | 59% | `lock-bound`, with 50 s |

The records were not kept, so `action-bound` was not traced.

## A slow or lossy gateway

The review's [two scripts](bad-days-scripts.md) have six cells on four cores, and one workload. For 48 s one gateway's links take 1 s each way, or its radio loses 30% of the datagrams.
They count from 10 s on, so a copy was given two more lines of output. All eight runs passed.

| the cell's firings | slow | lossy |
|---|---|---|
| From 5 s on: served within 1 s, of 393 | all, in each run | all, in each run |
| p99, ms | 391, 466, 505, 511 | 555, 314, 328, 529 |
| The first 5 s: served, of 43 | all, in each run | 43, 43, 42, 43 |

## Overload

Each is `benchmarks/overload`, on eight cores. No check failed, but for the stalled run.

| case | seeds | commits a second | `safety` p99, s | a wide rule, s | usual waits again, s |
|---|---|---|---|---|---|
| `leader --cells 60 --cores 1 --carries 300 --times 1` | 82004 to 82006 | 289, 277, 279 | 0.4, 0.4, 0.6 | 0.4, 0.4, 0.7 | 0, 0, 0 |
| `--times 4` | | 400, 322, 339 | 0.3, 0.4, 0.6 | 1.0, 0.6, 0.7 | 5, 5, 10 |
| `--times 8` | | 736, 46, 302 | 0.3, 8.5, 0.7 | 0.8, 5.0, 0.5 | 6, 11, 8 |
| `leader --cells 60 --cores 0.35 --carries 200 --times 1` | 82001 to 82003 | 21, 28, 14 | 0.8, 0.6, 2.7 | 1.0, 0.8, 3.7 | 2, 3, 3 |
| `--times 2` | | 21, 23, 13 | 1.4, 1.2, 2.2 | 1.1, 1.5, 2.2 | 4, 5, 5 |
| `--times 4` | | 27, 13, 17 | 1.0, 1.7, 2.7 | 0.6, 1.4, 2.0 | 6, 7, 7 |
| `--times 8`; the second stalled, and failed `lock-bound` | | 15, 18, 5 | 2.2, endless, endless | 2.4, 7.7, 11.5 | 9, 10, over 17 |
| `coordinators --cells 100` | 82001 to 82003 | 101, 97, 96 | 1.0, 1.3, 2.3 | 2.2, 2.2, 2.7 | 5, 5, over 17 |
| `radio --cells 2 --carries 165` | 82001 to 82003 | 114, 91, 102 | 0.4, 0.6, 0.7 | 1.2, 1.2, 1.4 | 5, 8, 6 |

- **0.35 cores** is the case of [earlier builds](earlier-benchmarks.md#overload-before-050), which committed 48 to 87 at four times the load. Here that share carried only a tenth of 200, so even the first row is a deep overload.
  Whether the machine or the build is slower was not measured. The runs on one core were added for that reason.
- **On one core,** 300 a second was a guess. Seed 82004 committed 736 at its best, so its loads were only 1.6 and 3.2 times that. The other two had 3.5 to 3.7, and 7.0 to 7.4 times.
- The run that committed 46 changed its leader during the surge, with 217 aborts for `failover`. The host took up to a quarter of the time then.
