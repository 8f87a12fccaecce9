# A pump started after its valve had closed

**Found by.** A tester of the fix for [modbus-unanswered-write-keeps-another-hold](bug-modbus-unanswered-write-keeps-another-hold.md), on real processes.

**Showed.** One part held a valve open and its pump on, for 10 s each. The unit ignored or refused the pump's write for 18 s. The valve's hold ran out meanwhile, and then the pump ran its 10 s.

**Cause.** A hold began its time once its own register stood ahead of a stuck write. For a refused write that was older. That fix had extended it to an unanswered one.

**Fix.** The extension is undone. Ahead of a refusal, a hold begins only if the other holds of its part stand too.

**Cost.** Such a hold's value stays in its register for as long as the rest of its part is stuck. The part is `overdue` then, with an alarm.

**Test.** `HoldsOnFaultyEquipmentTest.theHoldsOfOnePartStandTogetherThoughTheLaterIsStuckAtFirst`.
