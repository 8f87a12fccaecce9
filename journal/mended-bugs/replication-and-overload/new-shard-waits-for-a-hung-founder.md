# A new building waited for a founder whose disk hung

**Found by.** A tester of the fix for [hung-disk-counts-as-spare](hung-disk-counts-as-spare.md).

**Showed.** An idle coordinator's disk hung unnoticed, and a new building was placed on it. After 100 s the building had no leader, and `apply` no answer. A restore into empty coordinators waited likewise.

**Cause.** A first election takes all three founders. The catalog replaced only those that sent no heartbeat, and a node with a hung disk goes on sending them. A hang outside the log also took 60 s to notice, however small the write.

**Fix.** Such a founder counts as dead. The argument for choosing new founders rests on the logs of the others alone, so it still holds. A disk is taken to hang after 5 s, and one more for each megabyte that waits, up to 60 s.

**Cost.** A disk that takes over 5 s for a small write or a deletion outside the log now counts as down until it has finished.

**A hang just after the vote.** The author of that fix left out a disk that hangs between its founding vote and the first entry, for about 1 ms on the virtual clock. The other two go on once the catalog
has [noted the founding](founder-dies-before-its-shard-begins.md), but it looked for an entry only on members without a leader. A hung node goes on answering, so the leader stayed in office and never served.
A heartbeat now also names the groups of which the node has an entry and that it has yet to rejoin. The conditions for going on are unchanged.

**Tests.** `HungDiskTest.aNewBuildingStartsWithoutAFounderThatHadNothingToWriteUntilThen`, `FirstStartTest.aDiskThatHangsAtAnyMomentOfABuildingsFoundingNeitherStopsItNorLosesAnything`.
