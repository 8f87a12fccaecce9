# The test bench's rollback made a disk that never was (fixed)

**Showed.** In one real run a rolled-back coordinator stopped for want of a snapshot file.

**Cause.** `DataFolder` kept a link to each file and its length, believing that files only grow. The log writes 256 KiB of zeros ahead of itself, and fills them in
later. So the "old" log had later records, which could name a snapshot that the old folder lacked.

**Fix.** It also copies each file's last megabyte. A whole copy would be simpler, but the node is paused meanwhile, and at the peak its files are hundreds of megabytes.

**The product.** By reading, it cannot make such a disk. A snapshot is named in the log only after its file is synced (`SnapshotFiles.write`), and the one before is
deleted only after that record is synced (`NodeLog`). The seeded simulation cuts the power at any write, with snapshots of a few kilobytes, and fails if a node stops itself.

**Test.** `FleetPartsTest.aRollbackUndoesWhatARealLogWroteOverItsZeros`, on a real `FileDisk`.
