# Falling behind without collapsing

**The problem.** A process that was short of processor time did less the further behind it was. 900 cells in one building, all on one
32-core machine, froze for 25 s and changed leader eight times before the traffic began. 100 cells on a crowded machine committed 470 firings in 35 s and
did not recover, while the leader's thread was a third busy. [The earlier guess](../processor-time/leader-time.md) was that a firing simply cost too much.

## The causes

Each was found in the collector's log or a profile of real processes, and each made the next worse.

| cause | evidence | now |
|---|---|---|
| `rouse run` let G1 grow its workers' heaps, and touch the new memory inside a pause | Pauses of 0.3 to 2 s, each with a larger heap after it | Heaps start large enough. Gateways and devices have the parallel collector and a large young generation. |
| A coordinator that had paused took itself for starved, and handed over | "is short of processor time" before each election | Mostly gone with the pauses. It still happened in two 900-cell runs of six. |
| A roster was sent again after 300 ms, which voided the answer to the last | Opening sessions was 9% of a leader that committed nothing | Only when the gateway says that it is lost, or after 3 s |
| A leader's timers went ahead of its queue, so it missed every heartbeat and called every gateway at each tick | By reading | The tick waits in the queue, and judges by when it joined it (`LeaderLag`) |
| A loop read up to 256 datagrams from each socket, and then ran only 64 tasks | By reading: a gateway took in repeats faster than the outcomes that would end them | It runs all that is queued before it reads again |
| A leader logged every sample, declined every offer and aborted every waiting firing before it had time for a commit | 2,400 commits a second under load, and 6,700 once the load ended | Reports wait at the gateways (`Intake`, `CreditGate`) |

The first, third, fourth and fifth were changed together, so their gains were not measured apart.

## Slowing the reports

| option | result |
|---|---|
| Start new firings ahead of the backlog, and take every report, as before | 2,400 commits a second at 900 cells. With coordinators at a tenth of their speed: none, locks of 27 s, and `smoke` after 15 s. |
| Drop reports at the leader | Not built. Devices repeat them, and reading a message is a quarter of what the leader does. |
| Keep them at the leader | Not built, for the same reason |
| A window of unlogged reports for each cell | Not built. It keeps the queue short, but gives logging all the time that it wants. |
| **A gap between a cell's reports, which the leader widens while it is behind** | 4,000 a second at 900 cells. At a tenth of the speed: 45% of the firings, locks of 17 s, and `smoke` after 3.4 s. |

The newest report goes first, because a room's match lasts about two seconds. At first a report and its offer waited together, for 10 s at most. On separate
machines at 0.35 of a core that left sensors locked for 30 to 35 s, since the reports that then went out of turn filled the leader's queue. Now the offer goes on alone, and
samples wait longer the wider the gap is. With offers going after 1.5 s, and all coordinators `slow` for 26 s on a quiet machine:

| cells in one building | firings that commit | longest lock | `smoke` |
|---|---|---|---|
| 80 | 49% | 4.9 s | 2.0 s |
| 160 | 1 to 4% | 11.9 s | 13 s |

Those lone offers cost 5 to 10% of the commits in `rouse shard-bench` at twice the leader's capacity, so for a while they went only at gaps of a second or more.
Then two sensors of 120,000 broke `battery-bound`, by listening under their locks. Now every offer goes on after 500 ms. In a simulation with the gap fixed at 350 ms, that cut the
charge a firing from 4,970 to 3,500 µC and the longest lock from 11 to 1.4 s.
The bench first showed 30%, because its devices offered again while still locked, and each such offer took its report through out of turn. The second row is where the design ends. Every sample is logged
sooner or later, at about a quarter of a firing's cost, and heartbeats cost the same whatever commits. At about four times the leader's capacity nothing is left.

Reports that have waited arrive in batches. That showed a wrong result which a slow network can cause too: a rule that takes a token had one attempt for
two matches.

## Every run of 900 cells

`benchmarks/scenario campus-peak --cells 900 --buildings 1 --seconds 20 --seed 5`, which offers 6,000 firings a second, on 32 AMD EPYC cores.

| code | commits a second | served | `smoke`, ms | cores: coordinators, gateways, devices |
|---|---|---|---|---|
| `e6c8f5b` | none for 25 s | no report | | about 27 in all |
| without the first five causes | 2,400 | no report | | 4.3, 9.7, 6.8 |
| and with slowed reports | 4,000 | 63% | 379 | 4.0, 9.8, 7.9 |
| the same, with the usual inlining | 4,100 | 64% | 290 | 4.4, 10.0, 8.1 |
| `5d477d2`, 30 s, on a busy host | 3,500 | 58% | 538 | 3.9, 9.1, 7.4 |
| `197bb73`, 30 s, on a busy host, with a change of leader | 3,200 | 54% | 298 | 3.9, 8.5, 7.0 |
| `6b94889`, seed 2401 | 3,950 | 66% | 235 | 4.1, 9.8, 7.3 |

The first two were stopped while `rouse verify` went through every device for each bag, which is mended. The next two failed `no-silent-miss`, 2 and 90 times,
before the fault above was mended. The third, fifth and sixth failed `battery-bound`, for one, two and one sensors, so sending offers on early did not end that. The last had no violation.
The leader's thread was 90 to 95% busy in all but the first.

## What did not help

These are single runs of `campus-peak --seconds 25 --seed 6`, at two commits.

| | p50 / p99 ms | cores: coordinators, gateways, devices |
|---|---|---|
| `029a430` | 68 / 246 | 5.5, 4.0, 2.7 |
| Shenandoah on the coordinators | 73 / 267 | 7.0, 4.1, 2.7 |
| ZGC everywhere, on a busier host | 103 / 329 | 8.2, 5.4, 4.5 |
| `8722c04` | 67 / 224 | 5.6, 4.1, 2.7 |
| 25 cells a thread in place of 50 | 67 / 223 | 5.4, 4.8, 3.3 |
| and naps of 40 µs in place of 200 | 67 / 224 | 5.7, 5.0, 3.5 |

They were options of the JVM or of a throwaway build, so no commit has them. Collectors without pauses cost more than the pauses, of which a coordinator
has one in about five seconds, for 25 ms.

Bundling the datagrams between gateways and simulated cells, with the change of collector, took the gateways from 1.8 to 1.35 cores at 100 cells and the
devices from 1.6 to 0.85. A gateway with a machine of its own gains nothing from it.

## Wrong guesses

- That the launcher's limits on inlining held a large leader back. They cost it 3%, and the compiler is done sooner.
- That naps and hand-overs between threads were in the peak's p99. Removing most of them changed nothing.
- That moving work off the leader's thread could halve it. Encoding, decoding and the trace are each under a tenth, and no method has 5%. It allocates 65 kB for a firing,
  and waits for memory. 100 µs needs several threads for one building, which was not built.
