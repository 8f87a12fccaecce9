# A backup from the middle of an upgrade did not suit its own cluster

**Showed.** With one coordinator of three upgraded from 0.2.0, a backup was taken through the new one. An old one refused to restore it: "it has format 3". At that stage any node may still go back to 0.2.0, and the backup would then have been of no use.

**Cause.** The file bore the release's newest format, and not the cluster's version. Reading the code showed a second case: a restore asked the catalog to revoke again what the backup had revoked, and a leader of 0.2.0 refuses that request.

**Fix.** The format is 2 unless some building was saved at version 3. Below version 3, a restore leaves the catalog alone if it has the backup's revocations already.

**Cost.** Release 0.2.0 passes over the revocations in such a file. If they differ from the cluster's while the catalog's leader is old, the restore is still refused, before it changes anything.

**Tests.** `BackupFilesTest.aBackupFromTheMiddleOfAnUpgradeSuitsTheNodesThatAreStillOld`.
