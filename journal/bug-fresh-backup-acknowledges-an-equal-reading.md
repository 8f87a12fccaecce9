# A fresh backup's acknowledgement covers a cause that has returned unchanged

**Mended in part.**

**Found by.** Reading. It is what [the fix for restored acknowledgements](bug-restored-acknowledgement-hides-a-new-alarm.md) leaves.

**Shows.** A backup has an acknowledged alarm. Within ten minutes its cause ends, returns with the very same reading, and the backup is restored into a new cluster. The alarm stays acknowledged.

**Cause.** The new cluster has the same backup and the same reading as if the cause had lasted. The samples between went to the old cluster, and a backup has no count of them.

**Fix.** A restored limit alarm now always calls people again at its first reading beyond the limit. People acknowledge some twice.

**Still open** for a rule's alarm and for Rouse's own. The two runs cannot be told apart, and `BackupContentsTest` requires that the acknowledgement is kept in the one where the cause lasted. Mending this one means giving that up.

**Tests.** `LimitAlarmOutageTest.aNewExcursionToTheSameReadingDoesNotHideUnderAFreshBackupsAcknowledgement`. `BackupContentsTest.aRulesNewCauseDoesNotHideUnderAFreshBackupsAcknowledgement` is an expected failure.
