# A full temporary folder makes a backup seem damaged

**Found by** an independent test on real processes. The bug is open.

**Showed.** With the coordinator's temporary folder full, `restore` said that a good backup of about a kilobyte was damaged. One
of 3.7 MB got a true error.

**Suspected cause,** by reading. In `BackupFiles.restore`, the copy to the file succeeds though its last write failed, and the
file's length is not compared with the request's.

**Test.** `checks/bugs/run full-temp-folder-calls-a-backup-damaged` is expected to show it.
