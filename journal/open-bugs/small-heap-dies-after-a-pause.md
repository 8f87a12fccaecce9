# A coordinator with a small heap dies as it catches up

**Found by** an independent test on real processes. The bug is open, and release 0.4.0 has it.

**Showed.** With a heap of 200 MiB and 12 buildings whose keys were full, a thawed coordinator ran out of memory while it took snapshots. It passed with 400 MiB.

**Not reproduced** by two later runs with 12 buildings of large tuples. In the heavier one, a thawed coordinator and one that had never paused both kept about 130 MiB after a full collection.

**Suspected cause,** by reading. Each group keeps its log since the last snapshot in the heap, a tail of up to 4 MiB, and its unwritten records. None of those bounds falls with the heap or with the number of groups.

**Fix.** None yet. `Applier` should give each group a share of the heap.

**Test.** None.
