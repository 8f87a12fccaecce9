# One output, and one judge

**The problem.** Of the bugs since 0.4.0, 52 lay where holds, stages and interlocks meet. An output's future was in six places, and seven guards each put together their own picture of it.
The list of guards was written twice, in different orders, and the latch was on one of them twice. Each new feature had to be taught to each guard.

## The design

| Class | Is |
|---|---|
| `LoggedOutput` | What the log keeps of one point: holds and latches. It has their transitions, and saves, restores and renames itself. |
| `Output` | That record with the base value, and the point's owed, claimed and pending commands. The clauses, the rules' reads and the interlocks' status all ask it. |
| `Judge` | One pure function over a list of clauses. It answers `Allow`, `Wait` or `Refuse`, and the cause is a type. |
| `BranchGuard` | The only caller. It turns a judgment into a branch's progress, probes, places in line and alarms. |

The judge first sets aside the devices on which nothing is held, latched, owed, claimed or interlocked. That is most of them, so most firings reach no clause. It is a filter, and repeats no rule.

## Options

| Option | Result |
|---|---|
| Store owed, pending and claimed commands in the output too | Not done. A part and a stage span several points, and a stage also spans store bags. Each would be stored twice, or the formats would change. `Output` reads them from their transactions. |
| The line of waiters as a clause | It has state. The clause says that a point is kept, and `PointReservations` keeps the line. |
| Rations, heap and reachability as clauses | They are about whose turn it is, not about the plant, and some seek devices. They stay in `Binder`, after the judge. |
| Keep the old order of objections exactly | It needed the judge in two halves. The order is now what a device would refuse, then the judge, then delays. So a faulty device is named before a latch, and a hold before a ration. |
| Name the interlock and the quarantined input in fields | Done. `OldRecords` still reads the words of records from before cluster version 6, which have nothing else. |

## What it cost and gained

**Size: no gain.** The guess was that one picture would save some hundreds of lines. The judge added 381 lines and the record 47. The guards' logic was mostly their own, and the shared picture and the typed answers are new code.

**Time: no change that could be measured.** `rouse shard-bench` on `campus-peak` with 30 cells in one building, alternately, on cores that other work was using. Each figure is the leader's µs a commit in the last full lap.

| | Before | After the judge and the record |
|---|---|---|
| Plain | 459, 326, 424 | 382, 369, 364 |
| `--ordered` | 1,277, 1,247, 1,166 | 1,204, 1,283, 1,230 |

The fix below came after these runs, and shows the judge each sensor's read too.

## What went wrong

The first judge was not shown a branch's reads of sensors, to save time. But a read has a place in its device's part, so the release that a `safety` put brings got the put's own id.
All the shard's tests and the fuzzer passed, and so did the directed tests of holds. Three of the first 120 ordinary seeds failed. `--plant` has no device with both a sensor and an output, so run both kinds after a change here.

Putting holds and latches side by side showed that [a rename cleared only one of them](../../mended-bugs/site-edits/new-device-inherits-a-latch.md).

## Tests

`OutputFuzzTest` plays 400 steps a seed against `PlainOutput`, a model of the manual's rules for holds, latches and stages. It compares each judgment, and each output after each step. 1,500 seeds agreed, and it catches six planted bugs.
Its transactions have one command each, and it has no interlock and no full device. `SeededInterlocksTest`, `OwedRoomTest` and `soak --plant` cover those.

## The clauses, in 0.5.0

The first clause that objects gives the answer.

| Clause | Stops a command that |
|---|---|
| `StageClause.spent` | belongs to a stage which no longer owes it |
| `LatchClause` | would undo a `safety` put without naming it |
| `HoldClause` | a hold would mask, or whose `rd` a hold contradicts |
| `RoomClause.forSafety` | would leave its device no room for a `safety` command |
| `InterlockClause` | could make an interlock true |
| `StageClause.kept` | would take the place of an owed one |
| `RoomClause.forStages` | would leave no room for an owed one |

An `Allow` has all that the commit must do: the holds that it ends, and the interlocks that it is exempt from. Both are
logged, so a new leader raises the same alarms. `shard.participant.BranchGuard` calls the judge and carries out its answer. To
add a rule about outputs, add a clause to the list in `Judge`, and teach it to `OutputFuzzTest`.
