# Where the time goes

Make this page again after each large change.

## The campus with held stages

The full campus in safe order, at `d586d5124`. This is the second of [three runs](figures-of-0.5.0.md), and has their highest p99.

**A later stage is no longer the largest part of the tail. The vote is, mostly of devices three hops away.**

Times are in ms. The first four columns are each phase's own percentiles. The others are means over the firings whose whole wait is in that range, so they add up.

| phase, until | p50 | p90 | p99 | last | typical | fastest 90% | slowest 1% |
|---|---|---|---|---|---|---|---|
| report: the leader begins | 11 | 31 | 84 | 328 | 14 | 14 | 51 |
| wake: the last device has locked | 27 | 52 | 112 | 255 | 30 | 30 | 53 |
| vote: the leader decides | 15 | 54 | 131 | 457 | 18 | 19 | **117** |
| log: a majority of disks has it | 7 | 11 | 17 | 65 | 7 | 7 | 8 |
| deliver: the first stage has acted | 9 | 28 | 72 | 409 | 11 | 12 | 57 |
| then: the last stage has acted | 0 | 39 | 102 | 451 | 9 | 9 | 93 |
| whole wait | **90** | 180 | **322** | 752 | 90 | 91 | 378 |
| 0.4.1, in turns with it | 107 | | 514 | 989 | | | |
| [the limit for stages](../decisions/holds-and-stages/stage-radio.md#the-limit), with the first stage as it is | 65 | | 252 | | | | |
| the same, if each loss were known at once | 42 | | 118 | | | | |

The wait is 25 ms over the limit at the median, and 70 at p99. What stands between them:

- **The later stage, at p99.** It takes 93 ms of the slowest 1%, down from 373, where the limit's step takes 8 to 26 and 14 to 59 at its p99. Nobody is told of a lost frame, and the step queues in a busy cell.
  On the virtual clock, twelve small sites have a p99 of 298, so faster machines should gain little here.
- **The machines, at the median.** Those sites' p50 is 72, which leaves about 18 ms for the log, computing and sockets. The phase `log` is 7. This is an estimate, since this campus was not played on the virtual clock.
- **Beyond that limit, the first stage's losses.** It is three quarters of the slowest firings' wait. Of those, 74% have a device three hops away and 84% have stages, against 6% and 32% of the fastest 90%. To the nearest per cent, none followed a failed attempt.

The coordinators used 4.2 of 32 cores, the gateways 2.7 and the simulated devices 2.6. At `8ff0ed9c5`, on another seed, each phase's typical time was within 2 ms of these, and `then` took 91 of the slowest 1%.

## The health system

A quarter of it, calm, at `e41bce76b`, in [one run](health-system-in-turns.md) with eight cores for each four hospital coordinators. All 201,266 firings were served.

**With cores to spare the hospitals wait about as long as the campus does, and the clinics pay for their line.**

| phase, until | p50 | p90 | p99 | last | typical | fastest 90% | slowest 1% |
|---|---|---|---|---|---|---|---|
| report | 18 | 48 | 105 | 563 | 21 | 22 | 72 |
| wake | 36 | 72 | 133 | 576 | 37 | 38 | 93 |
| vote | 24 | 67 | 145 | 618 | 27 | 27 | **123** |
| log | 10 | 20 | 44 | 212 | 11 | 12 | 29 |
| deliver | 15 | 44 | 88 | 1,140 | 17 | 19 | 76 |
| then | 0 | 72 | 148 | 2,680 | 15 | 13 | **133** |
| whole wait | **129** | 278 | **455** | 2,860 | 129 | 131 | 525 |
| its hospitals; their limit | 103; 62 | | 331; 265 | | | | |
| its clinics; their limit | 231; 155 | | 536; 400 | | | | |

Of the slowest 1%, 80% have stages and 47% a device three hops away, against 31% and 9% of the fastest 90%. The coordinators used 21 cores, or 4.2 ms a firing.

With four cores the same system loses 1 to 6% of its firings, before held stages as after. [The whole system's last table](health-system-with-held-stages.md) is from such machines, and its tail is reports that wait for their leader.

## Before held stages

The main job at full size, with rules in safe order, at `6295a8c75`: before any of this release's work on speed.

**The machines mostly wait, and they wait for the radio and for a second transaction.** So the next change is to how stages are coordinated, and not to the code's speed.

### The table

Times are in ms. The first four columns are each phase's own percentiles, so p90 to the last is its long tail. The others are means over the firings whose whole wait is in that range, so they add up.

| phase, until | p50 | p90 | p99 | last | typical | fastest 90% | slowest 1% |
|---|---|---|---|---|---|---|---|
| **The campus:** 40,000 devices, 2,000 firings a second | | | | | | | |
| report: the leader begins | 12 | 34 | 91 | 355 | 18 | 17 | 38 |
| wake: the last device has locked | 31 | 56 | 113 | 357 | 35 | 33 | 51 |
| vote: the leader decides | 17 | 57 | 132 | 378 | 23 | 23 | 91 |
| log: a majority of disks has it | 9 | 15 | 22 | 62 | 10 | 10 | 10 |
| deliver: the first stage has acted | 10 | 29 | 69 | 527 | 14 | 13 | 42 |
| then: the last stage has acted | 0 | 122 | 355 | 844 | 18 | 21 | **373** |
| whole wait | **116** | 276 | **518** | 1,054 | 116 | 118 | 604 |
| the same, with ideal machines | 87 | 238 | 489 | 1,039 | 87 | 91 | 571 |
| the limit | about 62 | | about 265 | | | | |
| **The health system:** 400,000 devices, 20,000 a second | | | | | | | |
| report | 19 | 49 | 200 | 5,250 | 25 | 24 | 180 |
| wake | 39 | 78 | 148 | 1,480 | 45 | 44 | 98 |
| vote | 26 | 70 | 151 | 644 | 30 | 30 | 107 |
| log | 9 | 23 | 41 | 373 | 14 | 12 | 28 |
| deliver | 18 | 43 | 88 | 2,300 | 23 | 21 | 57 |
| then | 0 | 194 | 432 | 1,180 | 21 | 32 | **398** |
| whole wait | **158** | 396 | **709** | never | 157 | 162 | 866 |
| its hospitals; their limit | 126; 62 | 352 | 670; 265 | never | | | |
| its clinics; their limit | 237; 155 | 493 | 749; 400 | 2,490 | | | |

The campus is at about twice its limit, and the hospitals at two and a half times. The campus served all 40,300 firings in each run. The health system served 805,325 of 805,681. Every check passed in both.

### The limit

It is an estimate, from the [hardware model](../../docs/how-it-works/hardware.md), with free processors and an instant log.

- One stage, with no loss and no queue, takes about 35 ms of waking, calls, flash and frames. An oracle that learns of each lost frame at once would have a p50 of 45 and a p99 of 114. The radio tells nobody of a loss, and the best protocol that a search found without that takes 55 and 208.
  Those three come from a model of the radio that was made for 0.3.0, and were not computed again.
- A later stage needs at least one frame up and one down, to devices that are awake. One such step is the phase `deliver`, which takes 11 ms typically and 29 between p90 and p99 of the plain peak. Two of them, for the third of firings that have stages, give about 62 and 265.
- A clinic's leader is 20 ms away. The report, the call, the vote and the command each cross that line, and the log takes a round trip of 12 ms between data centres, which adds 92 ms. A stage adds another round trip.

### Computing, sending, disk or waiting

Of the campus's fastest 90%, which take 118 ms:

| | ms | share | how it was measured |
|---|---|---|---|
| Waiting for the radio in the first stage: calls, frames, and repeats of lost ones | 72 | 61% | The four radio phases on the virtual clock, where processors and sockets are free |
| Waiting for a later stage, as ideal machines would | 16 | 14% | The same |
| The log: its beat, sending, and two disks' syncs | 10 | 8% | The phase `log`. The virtual clock takes 3 of it. |
| Computing, sockets and waking threads | 20 | 17% | The other phases, less their time on the virtual clock |

The campus's coordinators used 4.6 to 4.9 of 32 cores, and no thread over 0.2. Its gateways used 3.1 to 3.3, and the simulated devices 2.8 to 3.0.

The health system's machines, over the 40 measured seconds, as median and worst:

| machines | user code | kernel | waiting for the disk | taken by the host | idle | disk busy | MB a second |
|---|---|---|---|---|---|---|---|
| 9 in data centres | 19%, 25% | 16%, 18% | 3%, 5% | 3%, 18% | 56% | 33%, 52% | 6.7, 8.3 |
| 33 with hospitals' coordinators | 18%, 35% | 16%, 24% | 5%, 7% | 8%, **58%** | 46% | 47%, 85% | 3.5, 8.5 |
| 18 with hospitals' gateways and devices | 27%, 28% | 15%, 16% | 0 | 8%, 20% | 49% | 0 | 2.5, 2.7 |
| 7 with the clinics' | 26%, 29% | 16%, 16% | 0 | 5%, 25% | 51% | 0 | 2.3, 2.4 |

All 129 coordinators used 75 cores, which is 3.7 ms a firing, against 2.4 on the campus. These machines' network runs on their own cores.

### Why the last were last

| cause | all firings | the campus's slowest 1% | the health system's |
|---|---|---|---|
| More work: the rule has a second stage | about a third | 98% | 87% |
| A worse link: a device is three hops away | about 11% | 51% | 44% |
| A failed attempt came first | 0% | 0% | 1% |
| It crosses buildings | 4 to 6% | 0% | 1% |

- **A stage is a whole new transaction,** which begins only when the first is confirmed. It is 62% of the slowest firings' wait. Without `then`, the same campus has a p50 of 77 to 80 and a p99 of 242 to 247, and 71 to 75% of its slowest are three hops away.
- **A slower machine.** The hospitals' own p99 runs from 443 to 1,139. The worst had a coordinator on a machine whose host took 58% of its time, and lost 93 firings. That shows in `report`, which takes 244 ms in the hospitals' slowest 1% against 38 on the campus.
- **The largest hospital** lost 151 of 51,170, with a p99 of 983, though its machines were a third to a half idle. Its record has 599 attempts that ended as `failover`, warm-up included, with no fault injected. That was not traced. Five other hospitals lost 112 in all.

### What follows

1. Keep later stages' devices locked and awake. It is worth up to 250 ms of the p99.
2. Keep the lead away from a machine that is short of processor time, without a change of leader for each stall.
3. Then the 20 ms of computing and sockets, and the 7 of the log, at the median.

### Method

```sh
benchmarks/scenario campus-peak --ordered --seconds 20 --seed 9302 --out RECORD    # add --sim for ideal machines
benchmarks/phases RECORD
benchmarks/separate-machines lay-out RUN --names 'machine{}' --ordered --seed 9301   # and its other steps
```

The campus ran three times, in turns with the plain peak, on a virtual machine with 32 AMD EPYC cores. The table has the third run. The others had a p50 of 111 and 115, and a p99 of 516 and 519.

The health system ran once, with no fault, on 68 virtual machines of 4 or 8 AMD EPYC cores. It had 12 ms between data centres, and 40 ms from them to each site.
One machine cannot answer whether its machines are busy or waiting, since its simulated devices and gateways alone take 67 cores, and this is [the smallest layout that carries it](health-system-at-scale.md).
Its simulated hardware lagged by 9 ms at p99, which adds to every phase of the radio, so its waits say something of these machines too.

The first verification failed `then-order` 13,920 times. An aborted stage names no rule or bag, so the script that slices a record had copied it into every slice, away from its commit. With that mended, the same record passed.
