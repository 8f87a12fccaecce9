# Rule tests see a false `no-backup` alarm

**Found** in a trial of 0.5.0 on real processes.

**Shows.** In `rouse test`, a cell with a `backup` raises `no-backup` at 16 s.

**Cause,** by reading. `BenchCell` speaks only for the cell's own gateway, but `SitePlans` compiles the plan with its backup.

**Test.** `SiteTestsTest#aCellWithABackupRaisesNoAlarm`, expected to fail.
