# A part became pending on hardware that never voted

**Showed.** A unit took a name on which another building had a prepared branch. It moved for a transaction that was aborted.

**Cause.** Only the names that renamed devices gave up were vacated, not those that they took.

**Fix.** Every name that gets another unit or cell is vacated (`DeviceSuccessors.unseated`), and a prepared branch is waited for.

**Cost.** `apply` waits for the branch's home. The edit's other bags are opened again meanwhile.

**Tests.** `EditUnderWorkTest`.
