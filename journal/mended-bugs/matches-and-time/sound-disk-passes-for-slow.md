# A coordinator stopped for a slow disk that was sound

**Found by** an independent test of the fix for [slow disks](slow-disk-queues-records.md). No release has it.

**Showed.** With a heap of 400 MiB and 16 MB of tuples, a `safety` rule that read 48 KB each time stopped the coordinator: "the disk is so slow". So did clients' transactions with a `why`. Release 0.4.0 ran all the firings.

**Cause.** The audit waited for the next snapshot, or for 65,536 records, whatever their size. One such batch passed a quarter of the heap before the disk had been given any of it.

**Fix.** A batch also ends at 8 MiB of heap. The node stops only if its oldest batch has waited for 3 s too.

**Cost.** More, smaller writes where records are large. Not measured.

**Tests.** `AuditStoreTest.largeRecordsBetweenTwoSnapshotsStopNoNodeWithASoundDisk`, and the case of this name.
