# A drive that was busy for seconds stayed in `fault`

**Found by.** The tester of an attempt at [modbus-pump-starts-after-its-valve-has-closed](modbus-pump-starts-after-its-valve-has-closed.md), which brought it.

**Showed.** A drive refused a write for 3 to 7 s, and a brief hold of that part ended meanwhile. The drive then refused every transaction until `rouse replace`, even a `safety` stop of its running pump.

**Cause.** That attempt gave such a part up, and nothing but a new join cleared the mark.

**Fix.** The attempt is undone. A pump that cannot be stopped after a passing fault is worse than the bug, which is open again.

**Test.** `HoldsOnFaultyEquipmentTest.aHoldEndsOnTimeAheadOfItsOwnStuckLineAndTheDriveServesAgainAfterwards`.
