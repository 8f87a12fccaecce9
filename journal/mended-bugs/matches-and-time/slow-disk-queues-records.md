# Records queued without bound for a slow disk

**Found by.** A reading of the coordinator's queues.

**Showed.** With a disk that finishes nothing, a store took batch after batch into the heap.

**Cause.** History, audit and trends are written behind the log, which does not wait for them.

**Fix.** `UnwrittenRecords` counts them for the whole node, and stops it at a quarter of the heap, with the reason. Its log still has them. Dropping them would lose a lone coordinator's records, and a follower has no way to refuse committed entries.

**Cost.** Such a node stops sooner than its heap would have ended it. At first it also [stopped nodes with sound disks](sound-disk-passes-for-slow.md).

**Test.** `TrendStoreTest.samplesThatWaitForASlowDiskStopTheNodeBeforeTheyFillItsHeap`.
