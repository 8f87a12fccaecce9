# A full temporary folder makes a backup seem damaged

**Found by** an independent test on real processes.

**Showed.** With the coordinator's temporary folder full, `restore` said that a good backup of about a kilobyte was damaged. One
of 3.7 MB got a true error.

**Cause.** In `BackupFiles.restore`, the copy to the file succeeds though its last write failed, and the
file's length is not compared with the request's.

**Fix.** It is compared, and the answer names the folder. That costs nothing.

**Test.** The case of this name. No Java test can fill the folder.
