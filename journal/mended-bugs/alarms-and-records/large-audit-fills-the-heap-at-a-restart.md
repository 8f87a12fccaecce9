# A replay of much audit can exhaust the heap

**Found by** an independent test on real processes. Release 0.4.0 has it too.

**Showed.** A coordinator with a heap of 400 MiB was killed with 40 MB of audited firings in its log since the last snapshot. It ran out of memory at the next start in 2 of 10 runs. On 0.4.0, some later starts succeeded, as did one with more heap.

**Cause,** by reading. A leader replays without yielding its loop, and `VolumeStore` kept each batch until that loop heard from the disk. [Smaller batches](../matches-and-time/sound-disk-passes-for-slow.md) were not enough.

**Fix.** The disk's own thread lets go of a batch's records. While unwritten records fill an eighth of the heap, the loop encodes each batch itself and keeps only the compressed bytes, so a replay cannot outrun the encoding.

**Cost.** Under that pressure the loop stops for the encoding of a few batches of 8 MiB, and a read waits for their write. Not measured.

**Test.** `AuditStoreTest.aReplayKeepsNoMoreRecordsThanTheHeapHolds` counts the records that outlast a garbage collection. The real failure came only now and then, and has no case.
