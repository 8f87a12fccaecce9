# A forced recovery ran a stage twice

**Found** by an independent test on real processes. The survivor had a commit but not its follow-up, so a `momentary` dose was given twice, and a tuple reached another site twice.

**Cause.** The new epoch kept waiting stages as if they were known not to have run.

**Fix.** A forced recovery drops what would do harm twice, with the alarm `dropped`: momentary commands, brief holds, and puts to other sites. Other commands and local tuples are taken back
by the recovery itself, so they are carried out again. Having receivers remember each stage was passed over, since nothing bounds for how long.

**Cost.** What is dropped may never have run. [A pause after old disks](../replication-and-overload/old-disks-repeat-a-stage.md) does the same.

**Tests.** `PutAtAnotherSiteTest#aPutThatALostLogMayHaveSentIsGivenUpWithAnAlarm` and `RestoredPartsTest#aMomentaryCommandThatWaitedAtTheBackupIsNotGivenASecondTime`.
The case in `checks/bugs` waited for every part to be `applied`, and now accepts `dropped` as an end too.
