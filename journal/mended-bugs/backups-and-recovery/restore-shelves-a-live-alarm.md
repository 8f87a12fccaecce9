# A restore shelved an alarm again

**Found by.** An independent test of 0.4.0, on real processes.

**Showed.** An alarm was unshelved after a backup. After the restore, a new excursion opened as `shelved`, for 8 hours.

**Cause.** An unshelving leaves no entry for the backup's to yield to. A shelving also went on for the time that it had left, however long the backup had lain.

**Fix.** A shard that has run the building takes no shelving from a backup. A new one takes them less the time that the backup has lain.

**Cost.** A new cluster cannot know of an unshelving after the backup, so that shelving runs to the end that its author set.

**Test.** `LimitAlarmOutageTest.aShelvingThatHasEndedDoesNotComeBackFromABackup`.
