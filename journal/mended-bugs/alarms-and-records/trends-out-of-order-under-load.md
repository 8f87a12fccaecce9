# Trends were out of order under load

**Found by.** The independent check, once, on a starved machine: three pairs of values.

**Cause.** A reading is dated by its age when it reaches the leader, so a delayed one seems later than the next. The recorder kept each device's last tick to keep them in order, but a replica that started from a snapshot had forgotten it. Its samples could be out of order, and differ from the other replicas'. The record of that run was not at hand, so this is a cause that gives the same sign, and not proven to be that run's.

**Fix.** The ticks are in the snapshot, with [the steps of the date](trends-under-a-clock-that-was-ahead.md), where the cost is.

**Test.** `TrendRecorderTest.aReplicaFromASnapshotGivesTheSamplesOfOneFromTheLog`.

**Tried again** by an independent test of the core, which found no value out of order. It judged eleven records of 100 to 160 s on three cores, ten of them with faults, and two of those side by side.
In one more run a gateway and the leader were frozen in turn 20 times, and four leaders were killed, two of them losing their disks. All 203 readings and 100 events came back exactly, and 698 rows of an output in their order.
