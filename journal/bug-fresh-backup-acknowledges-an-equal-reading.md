# A fresh backup's acknowledgement covers a cause that has returned unchanged

**Open.**

**Found by.** Reading. It is what [the fix for restored acknowledgements](bug-restored-acknowledgement-hides-a-new-alarm.md) leaves.

**Shows.** A backup has an acknowledged alarm. Within ten minutes its cause ends, returns with the very same reading, and the backup is restored into a new cluster. The alarm stays acknowledged.

**Cause.** The new cluster has the same backup and the same reading as if the cause had lasted. Dropping every restored acknowledgement would mend it, but `BackupContentsTest` requires that one is kept in that other run.

**Test.** `LimitAlarmOutageTest.aNewExcursionToTheSameReadingDoesNotHideUnderAFreshBackupsAcknowledgement`, as an expected failure.
