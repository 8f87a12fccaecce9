# The last mends before 0.5.0

This follows [the release's own page](release-of-0.5.0.md), and replaces what that says is open.

## Still open

**Missing records.** A discarded event has no record of its own if another rule was about to take it and then fails. The promise now says so, where it had said more. A command in the last 0.1 s of a power cut can be missing from its trend, by reading.
`comfort` work can still take a tuple that a far `safety` transaction waits for. **More are likely:** 5,000 new seeds found two old bugs, and the promise check two more. All four are mended.

**The sweeps fell short.** They were to be 5,000 ordinary seeds, 5,000 of `--plant`, 2,000 of `--rooms` and 300 rough ones. Eight cores did not hold that beside CI.

| code | seeds | failed |
|---|---|---|
| `639b07705` | 1,000 from 132000000 | 132000720: [rivals waited in a circle](../mended-bugs/matches-and-time/rivals-wait-in-a-circle.md). Mended. |
| `639b07705` | 2,000 `--rooms` from 314000000 | 314001792: [a pause hid a match](../mended-bugs/matches-and-time/dead-alternative-hides-a-paused-match.md). Mended. |
| `639b07705` | 2,000 `--plant` from 415000000 | 415001421: a stage locked its pump for 23 ms before its proof fitted. Not traced. |
| `297556784` | 1,000 `--rooms` from 314100000 | None. Two runs of 150 other seeds met their time limit first. |

**Bad days.** No run of [the peak under faults](the-peak-under-faults.md) passed, though none lost or half applied a commit. Coordinators took up to 13.5 s to rejoin, and 25 s on 16 cores. [A blackout and overload](blackout-and-overload.md) miss their targets.

**Speed.** Every target of the main job and of capacity is missed. Shards within a building are not built. Many buildings take about 30% more cores than in 0.4.1, and the one attempt to time a remedy gave no figures.
One run of the peak left one firing unserved, and `smoke` has become slower in overload. Neither is traced.

**Tests.** Most known issues have no test that is expected to fail. `proofs` is [slightly weaker](last-reading-before-0.5.0.md) than it was. Nobody else has read the last three mends.

## Figures

[Three alternated runs](the-final-code-of-0.5.0.md) of the full campus in safe order, at `1948f86ba`. The host was busy in the first.

| | 0.4.1 | 0.5.0 | target |
|---|---|---|---|
| p99, ms | 582, 515, 516 | 356, 327, 316 | 280 |
| p50, ms | 149, 115, 114 | 107, 97, 91 | 80 |
| µC a firing | 1,858, 1,489, 1,470 | 2,240, 1,339, 1,299 | 1,100 |

## The promise check

| code | run | passed |
|---|---|---|
| `a6a2618af` | `--peak --blackouts`, on 32 cores and on 16 | **64, 64 and 62 of 65; 58** |
| `8f7567472` | [`--long`; five coordinators; two drills](promise-check-after-the-last-mends.md) | **64 of 65**; 65 of 65; **68 of 69**. Both causes are mended, and those runs were not repeated. |
| `c1827623b` | `--peak --blackouts` on 24 cores, with a spoiled build; a short run | **59 of 65**; 65 of 65 |
| `a6a2618af` and `639b07705` | CI's | 65 of 65, twice |
| `297556784`, after the last mend | CI's, with seed 85001 | 65 of 65 |

## CI

`.ci/run` passed [on eight cores](../decisions/testing/parallel-ci.md#on-eight-cores) in 68 minutes, beside other work. It began at `639b07705`, and three mends came while it ran. Its last job, the 250 cases, had them.
With them, the Java tests of the shard, coordinator, simulation and sequences passed, as did the lint of the changed modules and `test_records`. The whole did not run again.
