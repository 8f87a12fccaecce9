# `rouse alarms` exited with 2 after a change

**Found by.** An independent test of the clients, on real processes.

**Showed.** With a misspelt `--route`, it acknowledged an alarm and then exited with 2, which says that nothing was changed.

**Cause.** It acted on each option before it read the next.

**Fix.** It reads all options first. If the cluster refuses a second change after it has made a first, the command says so and exits with 1. A route costs one more request for the status.

**Test.** `DailyWorkTest.aChangeIsPlannedAppliedOnItsBaseAndRolledBack`.
