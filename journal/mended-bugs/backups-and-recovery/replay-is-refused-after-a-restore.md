# A replay was refused after a restore into a new cluster

**Found by.** An independent test of [the fix for renamed sensors](../site-edits/replay-omits-in-silence.md), on real processes. That fix caused it, so no release has it.

**Showed.** A replay that reached back before the restore exited with 2, and said that "going back" to version 1 would remove every device.
Before that fix it left out the missing history in silence: a new cluster's history has no gap to report.

**Cause.** `FormerNames` asked for the empty site with which a restore begins.

**Fix.** It stops at the restore, and the replay says that it may not be all.

**Tests.** The case `replay-is-refused-after-a-restore`, and `FormerNamesTest#theTimeBeforeARestoreIntoANewClusterIsNotKnown`.
