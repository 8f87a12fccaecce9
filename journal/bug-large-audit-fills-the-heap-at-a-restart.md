# A replay of much audit can exhaust the heap

**Found by** an independent test on real processes. The bug is open, and release 0.4.0 has it.

**Showed.** A coordinator with a heap of 400 MiB was killed with 40 MB of audited firings in its log since the last snapshot. It ran out of memory at the next start in 2 of 10 runs. On 0.4.0, some later starts succeeded, as did one with more heap.

**Suspected cause,** by reading. The replay does not wait for the records that it gives, and `VolumeStore` keeps each batch until its loop hears from the disk.

**Fix.** None yet. [Smaller batches](bug-sound-disk-passes-for-slow.md) were not enough. The replay has to pause while records wait.

**Test.** `AuditStoreTest.aReplayKeepsNoMoreRecordsThanTheHeapHolds` is expected to fail. It shows the suspected cause, since the real failure comes only now and then.
