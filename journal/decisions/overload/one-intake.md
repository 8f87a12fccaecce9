# One intake for a leader's time

**Problem.** At four and eight times its capacity a leader kept 74% and 41% of its best rate, and twelve classes rationed its time. In `ShardBenchTest` a leader with 83 tasks a second committed 23, 47, 4 and 0 in four laps of ten seconds.

**How it was found.** The bench counted what the leader read, logged and sent.

| at eight times | cause |
|---|---|
| 8 messages in and 11 out for a commit | A credit took a message each way, and each report that was admitted went alone. |
| Nothing committed after 20 s | Reports that had waited so long went without a credit, however many they were. |
| 416 aborts and 583 misses in a lap with 11 commits | Their firings were started, waited 4 s, and were refused. |
| The first lap was the worst | What was sent before the limit had to be read at its full cost. |

**Design.** Reports wait at the leader, unlogged and unseen by any rule (`ReportGate`). So there are no credits, and what is already queued when the limit begins is cheap too.
The gateway only gathers reports into fewer batches (`SlowBeat`). All new work waits in a `Lane`, which gets 20 ms of a turn.
A leader that is behind works in steps of 40 ms (`Intake`). Each fills the window and proposes one entry. Overdue reports have a lane that takes a bounded part of each step.
A rule that keeps waiting for a turn starts again without a record, unless its last result is 15 s old.

It replaces `CreditGate`, `TurnWatch`, `TurnBudget`, `RequestTurns`, `ShedRules`, and the second queue of `ChannelTurns`. The gateway lost 300 lines, and the shard gained about 250, since the waiting reports moved there.

## Each lever

Commits in four laps of that test, on seed 1. Each row adds to the one above. The third lap has the wide smoke rule. The test asks for 83.

| | laps | aborts in the first two |
|---|---|---|
| Before | 23, 47, 4, 0 | 42 |
| Reports at the leader, steps, and gathering for 0.5 s. These were not measured apart. | 104, 124, 67, 133 | 188 |
| Gathering for 0.9 s | 121, 134, 88, 145 | 191 |
| A window of at least four rounds, in place of two | 152, 199, 120, 223 | 222 |
| Logged matches go before reports, in three steps of four | 164, 194, 113, 212 | 53 |

Seed 2 was within a tenth of these in each row after the first. In `ShedWorkTest`, 60 rules recorded 562 refusals in a minute if only an abort of the same match stood for the next, and 127 if any result did.

With one overdue report a step for each round of the window, coordinators at a ninth (`LongShortageTest`) left 1, 1 and 2 matches untried for 30 s, on seeds 1 to 3. With four they left 0, 0 and **1**, and committed a little less.
The design before was run only on seed 1, where it left none.

A starved real leader of 30 cells was sent 1,000 repeated samples a second, since each device repeats all that are not logged. A gateway now passes a sample again after 15 s, and no longer after 3. That was not measured by itself.

| passed over | why |
|---|---|
| No window: take on work whenever the loop is idle | A real leader's thread does only part of a firing's work. The queue would form in the log and on the followers, where `safety` cannot pass. |
| One fact for all of a batch's unused offers | A device stops offering once its sample has gone unanswered. Unused offers fell to about 25 a second within three seconds. |
| One lane for all kinds of work | A flood of reads would stop the rules, or the rules the console. |

**Cost.** While a leader has more reports than time, those that it serves may first have waited up to 0.9 s at their gateway. Beside a leader of 0.4.1 a new gateway keeps no reports back, since it knows no credits.

## On real processes it gained no commits

`benchmarks/overload` with its run cut to 55 s, on 32 idle AMD EPYC cores, the four cases side by side. The two builds took turns. `leader` had `--cells 60 --cores 0.35 --carries 200`. No check failed.

| | commits a second, before | after | `safety` p99 in s, before | after |
|---|---|---|---|---|
| `leader --times 2` | 60, 97, 49 | 119, 61, and a run that gave no report (not traced) | 1.6, 0.9, 1.1 | 0.5, 0.8 |
| `--times 4` | 62, 80, 50 | 63, 87, 48 | 1.0, 0.6, 1.0 | **1.4**, 0.9, **1.5** |
| `--times 8` | 23, 38, 21 | 27, 43, 24 | 1.1, 1.0, 0.9 | **2.5, 1.8, 1.8** |
| `coordinators --cells 100` | 98, 148, 158 | 83, 115, 117 | 1.2, 0.9, 0.9 | **1.6**, 1.0, 1.0 |

So the targets of 90% and 80% are missed as widely as before. Failed attempts fell by half or more at four and eight times.

**Wrong guess:** that unserved readings were what a real leader spent its time on. With 30 cells on half a core at eight times, the compilers took 0.22 cores, the leader's loops 0.12, and the followers' 0.07.
These coordinators are 30 s old, and what they run in a shortage has never run before. Whether a warm leader gains was not measured. Letting `WarmUp` play an overload is still untried.

**A second wrong guess:** that `UnreadBatches` could go. That build was without it, and first told gateways to gather for no time. By reading, `safety` then waited behind the messages of the first second.
Both were changed back or mended afterward: gathering starts at 250 ms, and `safety` passes unread batches again. The first of these cut a message's longest wait in the bench from 753 to 667 ms. The table was not measured again.
One run of `leader --cells 30 --cores 0.3 --carries 100 --times 8` with both, on a busy machine, had 16 commits a second and a `safety` p99 of 1.1 s. The design before had 20 and 1.4 s.

## What is left

| | why |
|---|---|
| A deep overload that outlasts 20 s | Each event must then be logged, and each match recorded as missed. With tasks charged their processor time, at eight times, the laps after 20 s had under half the commits of those before. Reports can also stay unread beyond 30 s. Only a summary of events would make that cheap. |
| [gateway-overload](../../open-bugs/gateway-overload.md) | Neither expected failure is the leader's. In `LongShortageTest` the gateways have no time even for the frames that devices repeat, and commit nothing. In `ShortOfTimeTest` the breaker waits for a cell that the backlog keeps busy. |
| [waiting-safety-loses-a-far-tuple](../../open-bugs/waiting-safety-loses-a-far-tuple.md) | A new leader could keep all tuples from lesser work until each waiter has looked again, which would lengthen every failover. Or each wait could be logged. In a building that the transaction has yet to reach, keeping a tuple would block its bag for a transaction that is stuck elsewhere. |
| [two-counter-jam](../../open-bugs/two-counter-jam.md) | Each firing holds both counters for a round trip. That needs additions that commute, and no rationing helps. |
| [unblamed-error-leaves-no-leader](../../open-bugs/unblamed-error-leaves-no-leader.md) | A leader that has failed to take over does not know what is prepared, so it cannot serve safely. |
| [The hospital with 599 failovers](../../runs/where-the-time-goes.md) | Not traced. A room's match there lasts as little as a second, so any longer stall loses firings, each with a record. |

## Threads and turns, in 0.5.0

A coordinator normally handles each message from start to finish on one thread, and adds up to seven more when work
queues up. A busy building keeps its thread, and uses one core at a time. Each 400 gateways beyond the first 400 get a
thread for their sockets, up to three. All shards on a coordinator write their logs together every
4 ms, but `safety` rules and clients' transactions are normally written at once.

An overloaded leader finishes what it has begun before starting more. New work waits without locking anything. Each kind
(requests, reads, transactions and devices' reports) gets about 20 ms at a stretch, and then lets votes, commits and
`safety` work pass. A request that is still unread a second before its deadline is refused with `overload`.

A leader that stays behind allows only as many rounds at once as it can finish promptly. The other reports wait, and are
not logged, so they cost little. The newest goes first, and those that only `comfort` rules read go last.
A newer reading may replace an older one. Gateways then send reports in fewer
batches. A rule that keeps waiting records an abort about every 20 s.
