# An undelivered command shows as the last known value

**Found by** an independent test on real processes. The bug is open.

**Showed.** `rouse points` gave "0 (last known)" for a drive that hung before it took the command of 0, and ran at 40 throughout.
The row did say "silent, pending".

**Suspected cause,** by reading. `PointsCommand.value` marks the committed command as last known whenever the point is not
observed, even while it is pending. The API does not give the last value read back.

**Test.** `checks/bugs/run last-known-shows-an-undelivered-command` is expected to show it.
