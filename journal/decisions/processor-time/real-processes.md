# Making real processes as good as the simulation

**The problem.** At the [baseline](../background/baseline.md), the peak had a p99 of 1,014 ms on real processes and 585 ms in the
simulation. It took 20 cores, the hardware ran 40 ms late at p99, and joining took a minute.

## What was changed, and why

| change | evidence | result |
|---|---|---|
| G1 on memory touched at the start, in place of ZGC | Rows 1 and 2. The first also lost more CPU to its host, so the gain is overstated. | kept |
| Two JVMs for devices and two for gateways, each with several loops, in place of eight and eight | Late firings clustered at the start of the traffic, while 19 JVMs compiled the same code. | with the next two: 11.6 cores down to 5.6, lag 25 ms to 0.9 |
| A loop reads its own UDP sockets | A thread for each radio cost 1.9 cores, and a hand-over for each datagram. | kept |
| A thread that is woken all the time naps (`WakeupLimiter`) | Waking is dear in a virtual machine: half of a socket thread's samples were in the kernel. | Its own gain is **not established**: rows 3 and 4, with and without, were both starved. Gaps of 150, 200 and 400 µs were used. |
| Less inlining on coordinators | The optimising compiler took 0.5 to 0.66 of a core on each, all through the run. | 0.04; rows 3 and 6 |
| Coordinators without the optimising compiler | It would warm up at once. | **lost**: too slow for the census (row 7) |
| A draining chain is not broken up (`Admission`) | Only `admit` collapsed, with thousands of `nok`. By reading: an older firing that had waited 300 ms sent the whole chain on the census back to the radio, and those returned as the older ones. | Rows 8 and 13 recover from a backlog. It went in with the inlining, so the two were not measured apart. |
| A joining device pauses by how long its frame queued | Unlucky devices slept 500 ms on an empty channel, and all retried fast on a full one. | 62 s down to 13, together with that hour's scheduler work |

Wrong guesses: that some method was hot (profiles were flat), and that the lag came from flash files or the record (it
went without touching either).

## Every run

`benchmarks/scenario FOLDER`, 300 cells, wake-aware, on a virtual machine with 32 cores, after 20 s of warm-up. Each row is
one run. **No run had a violation.** "Stolen" is the CPU seconds for which the machine waited for its host. Above about 50
a run says more about the host than about Rouse. "Small" is `--small-coordinators`: 2 cores and 2 GiB of heap each.

| | commit | scenario, seed, scored | variant | stolen | served | within 1 s | p50 / p99 ms | µC | lag p99 | cores: coordinators + gateways + devices |
|---|---|---|---|---|---|---|---|---|---|---|
| 1 | `ce88d3d` | peak, 11, 30 s | ZGC | 121 | 60,227 / 60,231 | 98.97% | 94 / 1,014 | 3,020 | 40 | 7.3 + 7.2 + 5.4 |
| 2 | `ce88d3d` | the same | G1 | 23 | 60,213 | 99.57% | 88 / 605 | 2,671 | 25 | 6.6 + 6.6 + 4.9 |
| | `6478dfd` | the same | **simulated** | | 60,231 | 99.998% | **75 / 313** | 1,555 | | |
| 3 | `6478dfd` | the same | naps of 400 µs | 63 | 59,953 | 95.5% | 115 / 25,930 | 4,844 | 170 | 10.4 + 5.2 + 4.7 |
| 4 | `6478dfd` | the same | no naps | 477 | 58,663 | 83.8% | 213 / endless | 7,789 | 270 | 9.6 + 5.5 + 5.5 |
| 5 | `6478dfd` | failover kill, 11, 40 s | small | 10 | 78,981 / 80,590 | 91.2% | 111 / endless | 3,831 | 2.75 | 8.0 + 3.7 + 3.0 |
| 6 | `4cdae00` | peak, 11, 20 s | less inlining, 4 loops | 9 | 40,144 / 40,144 | 99.96% | **80 / 334** | 1,630 | 0.9 | 6.3 + 3.1 + 2.5 |
| 7 | `4cdae00` | the same | small, first compiler only | 1 | 40,110 | 96.4% | 109 / 11,654 | 2,277 | 0.95 | 4.9 + 3.0 + 2.6 |
| 8 | `4cdae00` | the same | small, less inlining | 3 | 40,144 | 99.74% | 88 / 398 | 1,976 | 0.95 | 4.2 + 3.0 + 2.5 |
| 9 | `d39fa19` | failover kill, 12, 30 s | | 145 | 59,898 / 59,910 | 99.55% | 89 / 627 | 1,888 | 3.05 | 9.8 + 4.2 + 3.5 |
| 10 | `d39fa19` | failover pause, 12, 30 s | | 49 | 59,906 | 99.93% | 81 / 364 | 1,774 | 3.5 | 9.6 + 4.3 + 3.5 |
| 11 | `d39fa19` | failover isolate, 12, 30 s | | 5 | 59,902 | 99.93% | 79 / 362 | 1,693 | 1.75 | 8.7 + 3.7 + 3.2 |
| 12 | `2010827` | failover kill, 13, 30 s | | 441 | 59,897 / 60,076 | 95.9% | 123 / 19,303 | 2,564 | 8.5 | 8.5 + 3.9 + 3.4 |
| 13 | `2010827` | peak, 13, 20 s | small, 5 coordinators, 3 replicas | 48 | 40,152 / 40,152 | 99.65% | 83 / 411 | 1,873 | 1.55 | 5.7 + 3.6 + 3.2 |
| 14 | `2010827` | `--load 0.1`, 13, 30 s | beside row 15 | 4 | 5,973 / 5,973 | 99.97% | 66 / 227 | 1,508 | 0.6 | 2.3 + 1.2 + 1.1 |
| 15 | `2010827` | `--cells 2`, 13, 30 s | a process for each gateway | 4 | 405 / 405 | 100% | 94 / 405 | 2,011 | 0.7 | 0.27 + 0.14 + 0.13 |
| 16 | `ddfbdcf` | row 12 again, since its host was starved | | 118 | 60,073 / 60,076 | 99.87% | 88 / 448 | 1,850 | 3.85 | 10.4 + 4.4 + 3.7 |

Row 6's options became the defaults, with naps of 200 µs everywhere in place of 150 and 400. Its `purge` had a p99 of
374 ms, and it was half applied for 59 ms at p99. Its worst cell had a p99 of 1,849 ms, over only 20 s. The campus is ready
27 s after the command: 9 to start, 5 to apply the site and 13 to join.

## Failures at the peak

The leader of three buildings is struck while the smoke rule holds its locks, and later a gateway. Waits are of rows from
1 s before the fault to 4 s after it (`node_faults` in the report).

| | kill (row 9, a starved host) | pause | isolate |
|---|---|---|---|
| locks held in that building, and when the last ended | 331, 1.3 s | 351, 1.0 s | 331, 1.1 s |
| p99 in the leader's three buildings | endless, 1,580, 1,021 ms | 1,126, 1,101, 926 | endless, 904, 805 |
| p99 in the other eleven | 354 to 2,892 | 253 to 456 | 284 to 359 |
| firings never served, in the whole run | 12 | 4 | 8 |
| the gateway's fault: locks, and when the last ended | 343, 1.4 s | 332, 1.4 s | 328, 1.5 s |
| the gateway's fault: longest wait in its building | 2,094 ms | 1,539 | 1,605 |

No kill was measured on a quiet host. In row 16 the leader's buildings had a p99 of 1,402, 1,167 and 768 ms, and the
others 329 to 896. So in both runs the others were slowed by far more than 10%, which a pause or an isolation hardly did.

## What it costs

A gateway with one cell at the peak takes 0.07 of a core and 103 MiB (row 15). Small coordinators are **not** under half
busy: the busiest takes 1.44 of its 2 cores when there are three, and 1.19 when there are five. Their p99 is about 400 ms,
and most late firings are a backlog left from warming up. A coordinator takes 0.78 of a core even at a tenth of the load, so
much of the cost is in small messages and syncs. Proposing on a beat that all of a node's shards share is the next thing to try.

## What is still wrong

- **The census has little headroom.** At these commits each firing on it takes two log writes and two messages in series,
  and 80 a second allow 12.5 ms. Slow coordinators cross that, and `admit` then waits tens of seconds (rows 3, 5, 7 and 12).
- A few firings are never served after a leader's fault. `no-match-forgotten` passes, so their matches presumably ended
  during the outage; they were not traced.
- Applying the site on cold JVMs causes elections: 15 to 40 before time 0, where 15 are needed (hand-overs included).
- Handing shards back to a node that has returned aborted 28 to 37 attempts with `failover`. Their rules tried again.

## The last comparison

`af65bfb` against `ce88d3d`, alternately, seeds 901 to 903. p99 was 325, 321 and 327 ms, against 677, 564 and endless. The
machine waited 61, 8 and 63 s for its host in the first three, and 25, 112 and 127 s in the others. No run had a violation.
[The docs](../../../docs/reference/benchmarks.md) have the table. Two figures there were not explained: half-applied p99 was 714 ms at
`--load 0.05` and 1,019 ms in `hot-tuple`, perhaps because the rules that fire at installation weigh more in a quiet run.
