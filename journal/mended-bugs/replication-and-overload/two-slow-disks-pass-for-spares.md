# Two slow disks were both safe to restart

**Showed.** With disks that synced in 1, 120 and 700 ms, the status called both slow ones safe to restart. Without the better one, every commit waited six times as long.

**Cause.** A heartbeat said only whether a disk was slow.

**Fix.** It says how slow. A restart is safe unless the quickest majority of the rest would sync over twice as slowly as today's. That one rule also covers a single slow disk.
Calling no slow node safe was rejected, since a cluster whose disks are all alike must still be upgraded in turn.

**Test.** `SlowDiskTest#ofTwoSlowDisksTheBetterIsNeeded`.
