# A restore gave a timed hold a whole minute

**Found by.** A tester of the operator's tools, on real processes.

**Showed.** A hold with 12 s left at the backup lasted for 60 s after `resume`.

**Cause.** A hold of a minute or less is of another kind, which no join keeps. So a backup saved a long one as at least just over a minute.

**Fix.** The backup also says by how much that overstates it, and the shard releases the hold that much sooner. Its time still starts only when the device has it.

**Cost.** New fields in backups and snapshots, from cluster version 3. If no coordinator can be reached then, the device keeps the hold for the minute.

**Test.** `BackupContentsTest.aTimedHoldThatHadUnderAMinuteLeftGoesOnInANewClusterForThatTime`.
