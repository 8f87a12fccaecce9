# A new building waited for a founder whose disk hung

**Found by.** A tester of the fix for [hung-disk-counts-as-spare](bug-hung-disk-counts-as-spare.md).

**Showed.** An idle coordinator's disk hung unnoticed, and a new building was placed on it. After 100 s the building had no leader, and `apply` no answer. A restore into empty coordinators waited likewise.

**Cause.** A first election takes all three founders. The catalog replaced only those that sent no heartbeat, and a node with a hung disk goes on sending them. A hang outside the log also took 60 s to notice, however small the write.

**Fix.** Such a founder counts as dead. The argument for choosing new founders rests on the logs of the others alone, so it still holds. A disk is taken to hang after 5 s, and one more for each megabyte that waits, up to 60 s.

**Cost.** A disk that takes over 5 s for a small write or a deletion outside the log now counts as down until it has finished.

**Not covered.** A disk that hangs between its founding vote and the first entry. Kill that node.

**Test.** `HungDiskTest.aNewBuildingStartsWithoutAFounderThatHadNothingToWriteUntilThen`.
