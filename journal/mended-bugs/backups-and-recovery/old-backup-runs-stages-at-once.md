# An old backup runs waiting stages at once

**Found by** reading: old-backup-runs-stages-at-once.

**Cause.** Before cluster version 5 a backup shows a stage that waits after `then` as done. It is the same file as if the stage had been carried out, so no restore can tell.

**Fix.** `restore` refuses such a backup if a rule of its site, or a client whose answer it holds, uses `then`. `--stages-at-once` overrides that. Every old backup lists the order of stages among what it lacks,
since a client's answer may have been forgotten.

**Passed over.** Refusing every old backup. Most have no stage, and the flag would become a habit.

**Test.** `BackupFilesTest.anOldBackupThatUsesThenIsRestoredOnlyWithConsent`.
