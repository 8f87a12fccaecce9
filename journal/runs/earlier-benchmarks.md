# Benchmarks before 0.4.0

These figures are from earlier releases, and from commits on the way to 0.4.0. [Benchmarks](../../docs/reference/benchmarks.md) has the current ones and the method.
Unless a section names others, they are of commit `6b94889` on seeds 2401 to 2403. A table gives the median of the runs, and the worst in brackets. Misses are **bold**.
Real runs had an idle virtual machine with 32 AMD EPYC cores. The textbook protocol deals with each device on its own.

## The peak

`campus-peak` has 300 cells, 40,000 devices and 2,000 firings a second. These are three real runs of `benchmarks/scenario campus-peak --seconds 20 --seed 7593` at `f6d5b742`,
played alternately with 0.3.0 (`057b81c8`). Nothing was tuned on that seed, and every check passed.

| | Rouse | target | 0.3.0 |
|---|---|---|---|
| wait p99, ms | **242 (243)** | 230 | 248 (248) |
| wait p50, ms | **73 (73)** | 62 | 70 (70) |
| wait p99.9, ms | **351 (355)** | 350 | 390 (399) |
| the longest wait, s | 0.8 (1.0) | | 3.2 (endless) |
| p99 of the rule `purge`, ms | **261 (264)** | 240 | 265 (274) |
| p99 of the rule `admit`, ms | 208 (213) | | 215 (218) |
| p99 of the worst cell, ms | **535 (650)** | 400 | 841 (endless) |
| half applied: from a firing's first action to its last, p99, ms | 45 (45) | 50 | 52 (53) |
| charge a firing, µC | **1,033 (1,037)** | 950 | 1,027 (1,032) |
| the 200 dampers of `smoke` have acted, ms | 366 (378) | 500 | 434 (438) |
| served | all | 99.95% | all (all but 2) |
| served within 1 s | 100% (99.997%) | 99.9% | 99.995% (99.992%) |
| a sample can be read, p99, ms | 84 (87) | 5,000 | 85 (87) |
| a part shows `applied`, p99, ms | 3,822 (3,822) | 5,000 | 3,492 (3,504) |
| the same, if somebody waits for it | 275 (280) | 500 | 264 (273) |
| longest lock, s | 3.1 (5.8) | 30 | 5.0 (9.0) |
| cores used by the three coordinators | **3.34 (3.35)** | 2.0 | 5.85 (6.04) |
| cores used by all gateways | **2.37 (2.39)** | 2.0 | 4.31 (4.43) |
| hardware lag, p99, ms | 1.45 (1.5) | | 0.9 (1.15) |

- Charge counts only commits from time 0, when the meters start.
- Somebody waits for the parts of clients, of `safety` rules and before a `then`. In this scenario those are only the 200 dampers of `smoke`.
- On a radio whose frames collide (`--radio csma`), one real run of 0.3.0, of 25 s, had a p99 of **461** ms against a target of 330. It cost 1,580 µC a firing, and
  left 5 of 50,221 firings unserved.

The other two had seeds 2401 to 2403, and were not alternated with these.

| | cells | p50, ms | p99, ms | within 1 s | charge, µC | hardware lag, ms |
|---|---|---|---|---|---|---|
| baseline | 300 | 89 (104) | 875 (11,496) | 99.1% (96.1%) | 2,908 (3,663) | 45 (80) |
| textbook, at `197bb73` | 42 | 345 (416) | endless | 75.5% (72.7%) | 5,336 (5,672) | 0.6 (0.65) |

The baseline's runner needs 20 cores and ran late, so much of its tail is not its protocol's. The textbook has saturated the radio at this load.
[The charts](#wait-and-charge-against-load) compare with it where it has not.

## Processor time at the peak

In those runs a firing costs the coordinators 1.7 ms, 3.9 wake-ups and 214 kB of allocation, and the gateways 1.2 ms, 2.8 wake-ups and 136 kB.
One core for each coordinator (`--small-coordinators 1`) **does not carry the peak**. The journal has the budgets by cause, for [coordinators](../decisions/processor-time/coordinator-time.md) and [gateways](../decisions/processor-time/gateway-time.md).

## Wait and charge against load

The charts are simulated runs of `campus-peak --cells 21 --seconds 40 --load N`. [load.csv](../../docs/reference/load.csv) has their figures, and
`benchmarks/charts` draws them.

![The wait against load](../../docs/reference/wait.svg)
![Charge a firing against load](../../docs/reference/charge.svg)

At a tenth of the peak, where both keep up, the textbook has 4.1 times Rouse's p99 and 2.6 times its charge. At 0.4 it serves 93% within 1 s.
Rouse serves 99.8% (99.75%) within 1 s at a load of 3, with a p99 of 660 (685) ms. 0.1.0 had 479 (549) ms there, on 42 cells and other seeds.

## Crowded cells, bursts and outages

These are simulated runs of the scenarios that `rouse generate` writes under these names, at `d2c4774` on seeds 1401 to 1405. `--far` makes every link three hops that
each lose 20%. Each row must also serve all its firings. A **day** is one day's [battery allowance](../../docs/guide/batteries.md).

| scenario | figure | Rouse | target | 0.1.0, one other seed |
|---|---|---|---|---|
| `crowded-alarm` | `smoke`, s | **2.3 (3.1)** | 2 | 3.5 |
| `crowded-alarm --far`, by `f5ccb033`, 100 seeds of 100 s | `smoke`, s | 5.1 (6.0) | 7 | never commits |
| `all-at-once --far` | p99, s | 3.2 (3.5) | 8 | 74% served |
| `power-back` | `smoke`, s | 1.1 (1.2) | 1.5 | 3.2 |
| `power-back --far` | `smoke`, s | **3.8 (6.8)** | 4 | 48 |
| | p99, s | 7.3 (10.8) | 15 | 63% served |
| `outage` | p99, ms | 171 (182) | 500 | 41% served |
| | worst device, days | 0.16 (0.22) | 0.4 | 1.3 |
| `highest-zone` | commits | 10 (10) | 9 | 1 |
| `daylight` | commits | 10 (10) | 9 | 4 |
| `read-all` | p99, s | 1.7 (1.7) | 2.5 | 1 commit of 9 |
| `fire-mode` | p99, s | 1.3 (1.3) | 2 | 11.7 |
| `shared-sensor` | p99, ms | 122 (123) | 500 | 44% served |
| `shared-fan` | p99, s | **5.2 (9.5)** | 6 | 20 |
| `deep` | p99, s | 0.68 (0.76) | 2 | no device joins |
| `heating-loop`, a week | p99, ms | 119 (125) | 500 | 52% served |

0.1.0 played scenarios of the same shapes, but not row for row. Every run served all its firings. The votes of 200 far dampers take about 4 s of a deadline of 5 s, so give a wider rule a longer `deadline`.

Ten minutes of the peak (`campus-peak --cells 21 --seconds 600`) served every firing, against a target of 99.99%. Nothing was refused for `budget`.

Past the peak, useful work should level off, and `safety` rules should hardly notice. These are `campus-peak --cells 21 --allowance-ua 6000 --seconds 20`, on two seeds.

| | `--load 4` | `--load 8` | `--load 16` | target |
|---|---|---|---|---|
| commits a second, of a lower load's best | 399% (399%) | 193% (192%) | 164% (159%) | 85% |
| the wait of `smoke`, times that at load 1 | **1.26 (1.27)** | **2.1 (2.3)** | **2.4 (2.8)** | 1.25 |

## Failures at the peak

`failover-peak` has five coordinators. It kills a leader and then a gateway, each while about 700 locks are held. This is one real run of 30 s on
seed 2401. It served every firing, and 99.998% within 1 s, with a p99 of 233 ms. [The journal](earlier-deployments.md#failures-at-the-peak) has other kinds of failure.

| | a leader is killed | target | a gateway is killed | target |
|---|---|---|---|---|
| last late act there, ms after the fault | **704** | 700 | 1,247 | |
| the backup's first act, ms | | | 308 | 2,000 |
| firings there that were never served | 0 of 2,177 | none | 0 of 72 | |
| the last of those locks ended, ms | 884 | 5,000 | 606 | 5,000 |
| the others' p99 | +5% | within 10% | +3% | within 10% |

No device joined again. The cell's wake calls peaked at 49 a second, against 41 when it was calm.

In one run of 150 cells, all the gateways were held to one core, which is half of what they use. They served every firing, with a p99 of 528 ms. The run's other
processes were crowded too, and its hardware lag was 230 ms.

## Rest, and many buildings

| command | measures |
|---|---|
| `benchmarks/at-rest` | The cores that the campus uses at one firing a second. |
| `benchmarks/buildings` | 1,000 one-gateway buildings on three coordinators of two cores: the time to their leaders, and the cores at rest. |
| `benchmarks/failures kill power-cut --real` | The gap in commits when a leader is killed at the peak, or all coordinators. |

Each figure below is from one run at `51876716`, with all its processes on five cores of a busy 32-core machine. The 1,000 buildings had no gateway running.

| | measured | target |
|---|---|---|
| The campus at rest: cores of coordinators; of gateways | **0.53; 0.35** | 0.25; 0.2 |
| The same for the coordinators at `c96c48fb`, on twelve cores of their own | **0.39** | 0.25 |
| 1,000 buildings: leaders again after a coordinator is killed | 0.19 s | 2 s |
| Cores at rest | 0.19 | 0.5 |

These are from later runs on a virtual machine of 32 cores with a busy host, one run each. The failures were at the campus's peak, on five coordinators. [The journal](../decisions/replication/coming-back.md) has every run.

| | measured | target |
|---|---|---|
| 1,000 buildings: leaders after `apply`; after a coordinator is killed | 16.6 s; 1.0 s | 20 s; 2 s |
| A leader is killed: the gap in its buildings' commits | **331 to 473 ms**; 240 to 313 on a quieter host | 200 ms |
| All coordinators are killed: first commit; usual waits | **6.4 s; 15 s or more** | 6 s; 9 s |

## One large building

One thread matches and decides all of a building's firings. Each row is one real run of 20 s on seed 2401, with every gateway and device on the same machine.

```sh
benchmarks/scenario campus-peak --cells 900 --buildings 1 --seconds 20 --seed 2401
```

| cells | firings a second | served | within 1 s | p99, ms | `smoke`, ms | the leader's thread | for each firing served |
|---|---|---|---|---|---|---|---|
| 450 | 3,000 | all | all | 228 | 225 | 81% busy | **270 µs** |
| 900 | 6,000 | **66%** | 45% | **endless** | 235 | 95% busy | **240 µs** |

The targets are 100 µs, and all of 900 cells served. So with all roles on one such machine, a building can have about 450 cells. A leader that has a machine to itself
[carries more](../../docs/guide/deployment.md#how-large).

Past its limit a leader [slows the reports](../../docs/how-it-works/architecture.md#under-load), and goes on at about 4,000 firings a second. Readings are then up to 11 s late.
[Other runs of 900 cells](../decisions/overload/falling-behind.md#every-run-of-900-cells) served 54 to 64%, and in three of them one or two sensors broke `battery-bound`. At about four times its
limit, a leader commits next to nothing, because every sample is still logged and every missed match recorded.

`rouse shard-bench SCENARIO` times the leader's thread alone, with gateways whose devices always answer and a log that has no disk. With `--slowdown` it lets the thread fall behind.

## Overload

`benchmarks/overload` overloads `campus-peak` for 20 s. These runs were at `1ed9c01a`, on seeds 8801 to 8803, several side by side on 32 idle AMD EPYC cores. The processes had carried the load for only 20 s, so the compiler was still at work.

| case | commits a second | share of the load | `safety` p99; a wide rule | usual waits again | checks that failed |
|---|---|---|---|---|---|
| `leader --cells 60 --cores 0.35 --carries 200 --times 1` | 125 | 59% | 0.6 s; 0.6 s | 1 s | |
| the same, `--times 2` | 162 | 40% | 0.6 s; 0.7 s | 2 s | |
| the same on 0.3.0 | 5 | 1% | endless; 14 s | 7 s | |
| `--times 4` | 120 | 15% | 1.5 s; 0.9 s | 5 s | |
| `--times 8` | 67 | 4% | 0.7 s; 1.2 s | 9 s | |
| `coordinators --cells 150` | 148, 208 | 15%, 20% | 2.1, 1.8 s; 2.3, 3.6 s | 4, 5 s | |
| `coordinators --cells 300` | 188, **55** | 9%, **3%** | 3.6, **19 s**; 4.3, 17 s | 5, 6 s | `honest-doubt` 44 times in the second, which had 19 changes of leader. [The likely cause](../mended-bugs/transactions/elections-pass-for-an-outage.md) has been mended since. |
| the same on 0.3.0 | 97 | 5% | 20 s; 24 s | 8 s | `fresh-votes` 3 times |
| `gateways --cells 80 --share 0.3` | 275, 353 | 51%, 65% | 3.0, 0.9 s; 3.6, 2.3 s | 2, 1 s | |

No lock lasted over 22 s. [The journal](../decisions/overload/congestion.md) has smaller runs, and what each change gained.

On real processes, `radio --cells 2 --seed 5 --carries 165` committed 97 a second. A `safety` rule's p99 was 399 ms, a wide one took 1.7 s, and waits were usual again after 3 s. In simulation, `radio --cells 2 --sim --seed 4 --carries 165` offers each cell 2.5 times what it carries. It keeps 99% of its commits, a `safety` rule's p99 is 694 ms, a wide one takes 661 ms,
and waits are usual again after 2 s. Under half of that load is ever served, so `enough-committed` fails.

## Batteries

These are simulated, at `1cfb5c1` on seeds 1301 to 1303. In `storm`, one hour on 21 cells, a smoke detector chatters, and one of its dampers is dead for a time.

| | Rouse | target |
|---|---|---|
| the worst device spends, days | 0.20 (0.21) | 0.25 |
| alarms that commit once it is back | all 57 | all |
| the slowest of those, ms | 518 (530) | |
| each other damper while one is dead, of a day (seeds 911 to 913, at an earlier commit) | 0.8% at the median, **2.9%** at worst | 2% |

At `43991375`, seed 4401 **missed the first target**: its detector, three hops out, spent 0.45 day, of which 0.31 was on commits.
The dampers' [heartbeats](../../docs/guide/health.md#heartbeats) cause the last row's miss. [Batteries](../../docs/guide/batteries.md) gives the limits.

## One hot tuple

In `hot-tuple --seconds 45`, every firing changes one counter. Simulated at `1cfb5c1`, it serves all with a p99 of 302 (337) ms, against a target of 2,000.

## The peak of 0.4.0

0.4.0 (`f2c0483b`) and 0.3.0 (`057b81c8`) ran in turns on an idle virtual machine with 32 AMD EPYC cores. Each of the six runs served all
40,209 firings and passed every check.

| every run | 0.4.0 | 0.3.0 | baseline: median (worst) |
|---|---|---|---|
| wait p99, ms | 240, 242, 238 | 246, 246, 249 | 875 (11,496) |
| wait p50, ms | 73, 74, 73 | 71, 71, 71 | 89 (104) |
| charge a firing, µC | 1,048, 1,046, 1,036 | 1,033, 1,037, 1,041 | 2,908 (3,663) |
| cores of three coordinators | 3.48, 3.40, 3.38 | 5.58, 5.79, 6.13 | |
| cores of all gateways | 2.48, 2.42, 2.43 | 4.23, 4.39, 4.47 | |
| wait p99.9, ms | 359, 362, 359 | 407, 388, 393 | |
| longest wait, ms | 2,076, 1,207, 611 | 989, 2,236, 1,045 | |
| p99 of the worst cell, ms | 434, 676, 442 | 783, 2,236, 1,045 | |
| served within 1 s, % | 99.998, 99.995, 100 | 100, 99.998, 99.998 | 99.1 (96.1) |
| half applied, ms | 44, 45, 45 | 52, 53, 52 | |
| the 200 dampers of `smoke` have acted, ms | 297, 419, 354 | 430, 366, 335 | |
| a part shows `applied`, p99, ms | 3,822, 3,822, 3,822 | 3,488, 3,491, 3,496 | |
| the same, if somebody waits for it | 333, 300, 365 | 289, 288, 306 | |
| longest lock, s | 9.9, 3.5, 9.9 | 3.7, 3.5, 5.9 | |
| hardware lag p99, ms | 1.35, 1.40, 1.45 | 0.70, 0.80, 0.90 | 45 (80) |

0.4.0 needs about 40% less processor time than 0.3.0, and its tail is a little shorter. Its median is higher, and it shows `applied` later.

The [baseline](../decisions/background/baseline.md) is the first working version, `ce88d3d`. It ran earlier, on seeds 2401 to 2403, and not in turns with the
others. Its simulated devices ran late, so much of its tail is not its protocol's.
