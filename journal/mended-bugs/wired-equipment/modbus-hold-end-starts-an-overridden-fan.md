# Behind an unanswered write, a hold's end was written to an overridden fan

**Found by.** A tester of the fix for [modbus-unanswered-write-keeps-another-hold](modbus-unanswered-write-keeps-another-hold.md), on real processes.

**Showed.** A drive ignored a committed write, and somebody set its speed at the panel. The end of a hold on `run` then started it, which was new with that fix. The end of a hold on the speed undid the panel's stop once the ignored write was taken, which was older.

**Cause.** Each unanswered try leaves the registers unwatched, so every change looked like a restart of the drive, which does not stop writes.

**Fix.** Once a write has been ignored three times, a change at any point that no part is owed to is an override. And no end passes a stuck write while any point has changed unseen.

**Cost.** A drive that really restarts while it ignores a write shows `override`, and its commit waits for that to end.

**Test.** `HoldsOnFaultyEquipmentTest.aChangeAtThePanelMeanwhileIsAnOverride`.
