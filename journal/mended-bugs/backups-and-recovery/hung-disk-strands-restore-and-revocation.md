# A hung disk stranded a restore, and a revocation

**Found by.** A tester of the operator's tools, on real processes.

**Showed.** With one node's syncs hung, a restore paused every building and never ended. If that node led a building, a revoked token went on committing there.

**Cause and fix.** Those of [hung-disk-counts-as-spare](../replication-and-overload/hung-disk-counts-as-spare.md): the catalog no longer waits for such a node, and it gives up leading.

**Cost.** None of its own.

**Test.** `HungDiskTest.aRestoreDoesNotWaitForAHungDisk`.
