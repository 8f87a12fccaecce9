# Elections kept a dead device healthy

**Showed.** With an election or an `apply` every 25 s, a dead device stayed `ok` for as long as they went on.

**Cause.** Answers to heartbeats were in no log, so each leader and each plan began the count afresh.

**Fix.** The fact `Quiet` keeps when a watched device was last heard, to within a quarter of its heartbeat. A new leader goes on from there, and an edit keeps the watches.

**Cost.** Up to four small facts a heartbeat for each watched device. It needs cluster version 3.

**Tests.** `LostRadioTest.electionsDoNotKeepADeadDeviceHealthy`.
