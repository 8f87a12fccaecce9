# The first mends after 0.5.0: losses, owed commands and events

## Still open

[Known issues](../../docs/reference/known-issues.md) lists the open bugs. The hunt has not run dry: each trial found new bugs, and the trials of the fixes found
bugs that those had caused. The mends of those last finds have had no trial of their own.

| what | state |
|---|---|
| `safety` behind other work | A refused write, a full slot, waiting events, a failed `comfort` round and many dead dampers can each still hold it back. The reserve is not yet written once for every cap. |
| A cluster of one coordinator | It has no witness against an old disk. |
| A resume | It can lose a lasting event that occurs as it happens, with the alarm `overflow`. |
| Two buttons | Order holds within one home. A start that must meet a sleeper can act after another button's stop. |
| Edits | Two can still move plant: a clamp beside a waiting proof, and a unit that is moved in two edits. |
| Room, the edges and the examples | Each has an expected failure. Most have had no fix tried. |
| Speed | Nothing was timed against 0.5.0. A deep overload [commits less](../open-bugs/ordered-buttons-slow-a-deep-overload.md) on the virtual clock. |
| Size | The shard grew from 62,250 lines to over 67,500. The new rules were added beside more code than they replaced. |

**Not done.**

- The promise check and the peak were not run. Nor was the whole list of planted bugs; some entries were edited and not run.
- `soak --owed` has played about 360 seeds, and not 2,000. Its seeds 240 and 247 each failed once and were not traced.
- CI was not run whole on the last commit. Its last whole run failed three tests, and a case failed beside it. Each was mended and rerun, with the tests near it.
- Each bug's script was rerun on the build that mended it, and not all together on the last one.
- No test mixes firmware revisions 6 and 7 in one cell. The independent check's `--upgrade-from` does not know 0.5.0.
- `final-bags` rejects lasting events that are kept through a pause, which the product now promises.
- Aggregates: a far rule's timer, and a whole match inside a backlog, can still be misjudged.
- The checker of votes asks a blank device for no request to join.

## The promise check

It was not run, beyond its short run in CI.

## The trials

All were on real processes, on a machine with about ten times more work than cores, so no time limit was judged.

| trial | new bugs | of them caused by the fixes |
|---|---|---|
| 0.5.0: rules and faults. One record of five replicas, 24 faults and about 4,200 outcomes showed no breach. | 6 | |
| 0.5.0: clients and connectors | 4 | |
| 0.5.0: operators' work | 3 | |
| The fixes of owed commands and events | 4 | 2 |
| The fixes of losses | 6 | 3 |
| [The oracle](../decisions/testing/oracle-of-committed-values.md), on the virtual clock | 4 | 3 |

The existing seeded tests caught more that the fixes had caused: a site's `out_of_service` column hid readings, a wired hold ended early, a jammed cell
collapsed under repeats, and an index had another order after a snapshot. A case on real processes caught a restless meter that filled its gateway's loop. Each fix had passed the tests near it.

## The changed tests

One reading, by somebody who had written none of them, covered the 75 changed files that lose a line or change a check. It found two checkers looser than their
fixes needed, those of proofs and of a blank device's vote, and both were tightened. It found two promises that were narrower or wider than the product, and
[both were recorded](../decisions/holds-and-stages/an-output-has-one-future.md). Most of the real clusters in CI now run without the optimising compiler and the
warm-up, which it noted, and which stands. Tests that changed after that reading have had none: the checker of proofs, which now accepts the end of a timed hold, `ReturnOrderTest`, a demo test whose long hold the device now ends itself, `HoldTest`, in which a hold now ends on time where it was two seconds late, `ShardBenchTest`, `ShortOfTimeTest`, `OpenSeedsTest` and `LateReportTest`.
