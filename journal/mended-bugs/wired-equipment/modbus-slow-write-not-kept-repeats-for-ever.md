# A slow drive that limited its setpoint was still written for ever

**Found by.** The tester of the fix for [modbus-slow-write-repeats-for-ever](modbus-slow-write-repeats-for-ever.md), on real processes.

**Showed.** A drive answered after 1.2 s and made 45 of 50. It was written once a second, over a stop at its panel, and stayed `ok`.

**Cause.** Only its very value ended the tries, and each try looked like a restart of the drive.

**Fix.** After three unanswered tries with no silence between them, a write counts as taken. If it does not show, that is an `override`.

**Cost.** It brought [modbus-three-lost-writes-keep-a-hold](modbus-three-lost-writes-keep-a-hold.md). A stop at the panel during the three is written over.

**Test.** `CommittedWritesTest.aWriteThatNeverShowsIsGivenUpAsAnOverride`.
