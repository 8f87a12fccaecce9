# The history listed lost commits after forcing

**Showed.** Members that returned kept decisions under numbers that had been given again.

**Cause.** Dropping a log left the history's files and cursor.

**Fix.** A member that starts without a log clears its history, and copies the group's.

**Cost.** It copies all of it again.

**Tests.** `ForcedRecoveryTest`, `SeededLifeTest`.
