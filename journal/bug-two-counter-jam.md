# Doors that count in two buildings jammed

**How it showed.** Twelve doors added one to a counter in each of two buildings, 24 times a second. Firings ran to their deadlines, with no fault.

**Cause.** A home binds its own counter last, so the two homes took the counters in opposite orders. Each circle lasted until the younger transaction's patience of 300 ms ran out.

**Tried.** An independent check found that short patience for a younger transaction that has its votes passes on a quick network, but not with 10 ms between coordinators. It was not built again.

**Fix.** A home whose transactions have queued for its own counter behind another shard's takes that counter in the order of the buildings' names, for ten minutes (`Crossings`). Only a step that shares no variable with the
others moves. Homes that never cross keep the old order, in which a slow shard cannot hold their counter.

| between coordinators | served, of 718 | median wait | aborts |
|---|---|---|---|
| 0 | all | 49 ms | none |
| 10 ms | all | 256 ms | none |
| 50 ms | 653 | 6.1 s | 606 |

**Still open.** At 50 ms the pair of counters serves about nine in ten of those badges, and slowly. `BatteryRationTest` has that as an expected failure. The rank of a `safety` transaction has [a file of its own](bug-safety-loses-its-head-start.md).

**Cost.** A crossed counter is held while the other shard answers.

**Test.** `BatteryRationTest.doorsInTwoBuildingsThatCountInBothDoNotWakeTheirDevicesOverAndOver`.

The test has 10 ms between coordinators. Without the fix the bug's scenario then serves 549 of 718, while on a quick network it now only slows.
