# Benchmarks before 0.5.0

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

## From 0.4.0 to 0.5.0

The benchmarks page had these figures before it was measured again for 0.5.0. They are of many builds, which each section names.
"By" a commit means that the figure was recorded by then, and that its exact commit is not known.

| case | figure | target | measured |
|---|---|---|---|
| The peak in safe order, three runs | wait p99, ms | 280 | **309, 311, 312** |
| | wait p99 of `purge`, ms | 340 | **357, 362, 355** |
| | wait p50, ms | 80 | **88, 89, 88** |
| | charge a firing, µC | 1,100 | **1,252, 1,258, 1,253** |
| | cores of three coordinators | 2.0 | **4.13, 4.17, 4.09** |
| | cores of all gateways | 2.0 | **2.53, 2.61, 2.55** |
| The plain peak, three runs of 0.4.1 | wait p99, ms | 230 | **243, 245, 244** |
| | wait p50, ms | 62 | **74, 75, 75** |
| | charge a firing, µC | 950 | **1,050, 1,061, 1,051** |
| | cores of three coordinators | 2.0 | **3.66, 3.74, 3.71** |
| | cores of all gateways | 2.0 | **2.46, 2.50, 2.50** |
| Capacity | cores at rest: coordinators; gateways | 0.25; 0.2 | **0.39; 0.35** |
| | the peak, on one core for each coordinator | served | **not served** |
| | 6,000 firings a second in one building | all served | **58%** |
| | clients' transactions a second in one building | 15,000 for 15 minutes | **9,629 for 200 s** |
| | rate on spread counters, times etcd's | 2 | **1.3 to 1.4** |
| The radio, two sets of sites | the peak: p99, ms | 230 | **242**, 222 |
| | p50, ms | 62 | **64.1, 62.8** |
| | charge a firing, µC | 950 | **960**, 935 |
| | 1.6 times the load: p99, ms | 315 | **332**, 304 |
| | far links: within 1 s | 90% | 96.9%, 95.2% |
| | far links: served | 99.9% | **99.5%, 99.2%** |
| | collisions: p99, ms | 520 | **564**, 507 |
| | bursts: p99, ms | 780 | 752, 739 |
| | bursts: half applied, ms | 350 | 291, 303 |
| | 200 far dampers have acted, slowest alarm, s | 7 | 6.0, 6.4 |
| | no wake-up receivers: charge, times that with them | 5.5 | **5.6, 6.1** |
| | the same at a tenth of the load | 13.5 | 9.7, 9.9 |
| Overload | a leader at 2, 4 and 8 times its capacity: share of its best rate | 80%; 80%; 50% | 100%; **73%; 35%** |
| | its `safety` p99, s | 1 | 0.6; **1.5**; 0.7 |
| | coordinators with a quarter of their processor time: share of the load, on 150; 300 cells | 20% | **15%**, 20%; **9%, 3%** |
| | their `safety` p99, s | 1 | **2.1, 1.8; 3.6, 19** |
| | a swamped cell: `safety` p99; a wide rule, s | 1; 2 | 0.4; 1.7 |
| | usual waits again after any of these, s | 10 | 1 to 9 |
| Failures | a leader is killed: gap in commits, ms | 200 | **240 to 473** |
| | all coordinators are killed: first commit; usual waits, s | 6; 9 | **6.4 to 8.3; 13 or more** |
| | the independent check at the peak, on 32; 16 cores | passes | **50 of 51**; **failed when last run** |
| A health system | 1,000 buildings have leaders: after `apply`; after a kill, s | 20; 2 | 16.6; 1.0 |
| | their coordinators' cores at rest | 0.5 | 0.19 to 0.24 |
| | each site's p99 under faults | within 10% of calm | **in 1 of 3 pairs of runs** |
| | totals agree after 96 hours alone, s | 60 | 3.4 |
| | 129 coordinators on separate machines, under faults: p99, ms | 250 | **419** |
| BACnet | a change among 10,000 points is stored, p99, ms | 100 | 43, 48, 36 |
| Trends | reading a week of one point, ms | 200 | **406** at first, then 77, 81 |
| | bytes a sample | 4 | 2.33 |
| | with the audit: share of the coordinators' processor time | 5% | 1.2%, on 42 cells |
| | what they add to the p99 | nothing | not measured alone |
| The chip | flash; RAM, KiB | 350; 160 | 320; 155 |
| | instructions from wake call to vote at the peak, at most | 60,000 | 59,670 |

### The peak, before 0.5.0

`campus-peak` has 300 cells, 40,000 devices and 2,000 firings a second. `--ordered` writes the labs' rules with `then`.

```sh
benchmarks/scenario campus-peak --ordered --seconds 20 --seed 41377
```

`8ff0ed9c5` and 0.4.1 (`e010ea1e`) ran in turns on an idle virtual machine with 32 AMD EPYC cores. Each of the six runs served all
40,386 firings and passed every check.

| every run, in safe order | `8ff0ed9c5` | 0.4.1 |
|---|---|---|
| wait p99, ms | 309, 311, 312 | 503, 502, 502 |
| wait p50, ms | 88, 89, 88 | 105, 104, 104 |
| charge a firing, µC | 1,252, 1,258, 1,253 | 1,396, 1,365, 1,373 |
| cores of three coordinators | 4.13, 4.17, 4.09 | 4.22, 4.17, 4.16 |
| cores of all gateways | 2.53, 2.61, 2.55 | 2.69, 2.65, 2.68 |
| longest wait, ms | 816, 885, 907 | 955, 921, 909 |
| half applied, ms | 138, 133, 141 | 376, 379, 374 |
| wait p99 of `smoke`, ms | 438, 326, 395 | 376, 445, 301 |
| hardware lag p99, ms | 1.35, 1.25, 1.30 | 1.35, 1.35, 1.35 |

The plain peak was last timed for 0.4.1, at `163a72a3` with `--seed 8417`, on the same kind of machine.
The journal has [every run](timing-stages-and-speed.md), and [where the time goes](where-the-time-goes.md).

### Capacity, before 0.5.0

| figure | command | hardware and commit |
|---|---|---|
| coordinators at rest | `benchmarks/at-rest` | 12 cores of their own, `c96c48fb` |
| gateways at rest | the same | 5 cores of a busy machine, `51876716` |
| one core each | `benchmarks/scenario campus-peak --small-coordinators 1` | [see the run](../decisions/processor-time/coordinator-time.md), by `f5ccb033` |
| one building | `benchmarks/scenario campus-peak --cells 900 --buildings 1` | the same |
| ideal cells: the campus, one building's most, many buildings | `benchmarks/ideal-cells campus`, `building` or `buildings` | [see the runs](../decisions/processor-time/node-time.md) |
| clients, and [etcd](../../benchmarks/etcd/README.md) | `benchmarks/etcd/run --counters spread` | [a machine with a busy host](../decisions/transactions/keys-on-disk.md#measured), by `f5ccb033` |

**Ideal cells** load real coordinators through gateways whose devices lose nothing and answer in 20 to 50 ms. They verify nothing. `LAUNCHER` names
another release's `rouse` to load.

One thread matches and decides all of a building's firings, which limits a building's size. Past that limit, its leader
[slows the reports](../../docs/how-it-works/architecture.md#under-load).

### Other radios and loads, before 0.5.0

One site's p99 says little, so each figure pools twelve simulated sites. The first set starts at seed 73001 (by `2fc58943`), and the second at
84001 (`4ae8c76f`). The radio did not get faster between them: the second set's sites are easier.

```sh
benchmarks/radio --first-seed 84001 --sites 12 ./rouse
```

The peak has 21 cells, the cases without receivers have 4, and the others 7. With `--far`, every link is three hops that each lose 20%.
With `--radio csma` frames collide, and with `--burst 150ms` losses come in bursts. The dampers are `crowded-alarm --far`, whose first figure is of 100 seeds.

- With far links, the peak needs more airtime than the busiest cells have.
- In the second set, two parts on far links, three with collisions and many of the crowded alarm showed `applied` later than 5 s.
- The votes of 200 far dampers take about 4 s of a 5 s deadline, so give a wider rule a longer `deadline`.
- With no receivers at all, from a cold start, 13% and 11% of the firings went unserved, and so did most smoke alarms: their matches ended before a
  device's next window. An alarm that lasted two wake periods (40 s) was served on all of 40 sites, within 26 s. Give the devices of `safety` rules a receiver.

### Overload, before 0.5.0

`benchmarks/overload` overloads `campus-peak` for 20 s. These are the runs of one build, four side by side on 32 idle AMD EPYC cores.
No check failed, and no lock lasted over 12 s. One more run at twice the load gave no report.

| case | commits a second | `safety` p99, s |
|---|---|---|
| `leader --cells 60 --cores 0.35 --carries 200 --times 2` | 119, 61 | 0.5, 0.8 |
| with `--times 4` | 63, 87, 48 | 1.4, 0.9, 1.5 |
| with `--times 8` | 27, 43, 24 | 2.5, 1.8, 1.8 |
| `coordinators --cells 100` | 83, 115, 117 | 1.6, 1.0, 1.0 |

Much of that processor time goes to the Java compiler. Two later changes for `safety` are not timed. [The journal](../decisions/overload/one-intake.md) has the details.

### Failures, before 0.5.0

`benchmarks/failures kill power-cut --real` kills a leader at the peak, or all five coordinators. It ran on a 32-core virtual machine whose host was often busy,
by `f5ccb033`. A later change to how a coordinator replays its log is not timed. [The journal](../decisions/replication/coming-back.md) has the runs.

The independent check is `checks/independent/run --peak --blackouts`. On 32 cores at `74894348`, seed 74001, it failed only `rejoins-in-time`: four rejoins took over 5 s. It failed on 16 at `20e347ad`.
[Its runs](../decisions/testing/independent-check.md) are in the journal too.

### A health system, before 0.5.0

**1,000 buildings.** `benchmarks/buildings` puts one-gateway buildings on three coordinators of two cores each. The times to leaders are of one run
on a 32-core virtual machine with a busy host, by `9f20b973`. The cores at rest are from `51876716`, on five cores of a busy machine, with no gateway running.

**Sites under faults.** A data centre, two sites' lines and one machine at each of four sites fail at once. Three pairs of `rouse run`, with
`--seed 31 --seconds 40`, took turns on one 32-core AMD EPYC virtual machine: calm at `20e347ad`, and with faults at `bcea0db8`. Each served all 4,313 firings
and passed every check. The host was busiest in the first pair.

| p99 of the wait, ms | calm | with the faults |
|---|---|---|
| `hospital-01` | 267, 285, 267 | **323**, 309, 281 |
| `hospital-02` | 248, 277, 258 | **301**, 250, 248 |
| `hospital-03` | 254, 246, 254 | **294**, **286**, 247 |
| `hospital-04` | 209, 211, 208 | **253**, 200, 201 |
| The clinics | 321, 308, 299 | 397, 395, 358 |

In a smaller run, a site's three coordinators were killed with its line down. It committed again 5.5 s after they were started, and lost no event.

**96 hours alone.** `benchmarks/site-alone` simulates that, with a power cut halfway (by `e2322798`). All 49,355 badges were counted, 34,536 puts waited
for the line, and every check passed. This simulation charges nothing for processor time.

### Separate machines, before 0.5.0

Each row is one run of `benchmarks/separate-machines` on virtual machines of 4 or 8 cores, with 40 ms between the data centres and every site. For 22 of the 40 measured seconds of a run with faults,
a data centre and one coordinator at each hospital had lost their power, and two hospitals their lines. Every check of `rouse verify` passed. The targets are a p99 of 250 ms, and 1 s for `safety`.

| System | Commit, seed | Served | Hospitals' p99 | Clinics' p99 | Slowest smoke alarm |
|---|---|---|---|---|---|
| 129 coordinators, 40 hospitals, 400,000 devices and 20,000 firings a second on 68 machines, with faults | `f2c0483b`, 92 | 804,860 of 804,990 | **397 ms** | **452 ms** | 646 ms |
| A quarter of that on 27 machines, calm | just after `949ace23`, 91 | all 200,902 | 246 ms | **343 ms** | 432 ms |
| The quarter, with faults | the same | 200,604 | **616 ms** | **384 ms** | 991 ms |

Without faults, a hospital's coordinator used 0.37 cores and 0.62 MB a second on average among 10 hospitals, and 0.44 cores and 0.73 MB among 40.
The machines' network uses their own cores, and their processors differ by up to a factor of two, which adds to the waits and blurs that comparison. [The journal](health-system-at-scale.md) has every run.

### BACnet and trends, before 0.5.0

`benchmarks/bacnet` runs three coordinators, one gateway and 200 controllers. It times a change from its notification until the API shows it.
The three runs had 3 cores (by `f2c0483b`), and the slowest single change took 107 ms. [Earlier runs](../decisions/wired-equipment/bacnet-client.md#figures) had a very
busy machine. One of them, with a hung and a flooding controller, had a p99 of **121 ms**.

`TrendBenchmark 100` stores a week of one building with 2,860 sensors, and reads it with the files in memory. A full campus was not measured.
The processor time is from a profile of `campus-peak --cells 42 --buildings 2 --seconds 200 --seed 8101`. Both are
[in the journal](../decisions/alarms-and-records/audit-and-trends.md), by `f5ccb033`.
