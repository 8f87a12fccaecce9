# A fresh backup's acknowledgement covers a cause that has returned unchanged

**Found by.** Reading. It is what [the fix for restored acknowledgements](restored-acknowledgement-hides-a-new-alarm.md) leaves.

**Shows.** A backup has an acknowledged alarm. Within ten minutes its cause ends, returns with the very same reading, and the backup is restored into a new cluster. The alarm stays acknowledged.

**Cause.** The new cluster has the same backup and the same reading as if the cause had lasted. The samples between went to the old cluster, and a backup has no count of them.

**Fix.** The two runs cannot be told apart, so a restore takes the safe side and brings back no acknowledgement. The ten minutes are gone. A first fix had covered only limit alarms.

**Cost.** People acknowledge each open alarm once more after a restore.

**Tests.** `BackupContentsTest.aRulesNewCauseDoesNotHideUnderAFreshBackupsAcknowledgement`, which was an expected failure. Two tests there that demanded the acknowledgement now demand that the alarm
lasts, and `SeededAlarmsTest` checks after each restore that none is acknowledged.
