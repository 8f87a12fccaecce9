# A drive that restarts at once between two writes is taken for overridden (open)

**Found by.** The tester of the fix for [modbus-panel-stop-is-undone-for-ever](bug-modbus-panel-stop-is-undone-for-ever.md), which brought it.

**Showed.** A drive restarted at the second write of a part, forgot the first, and was back within 0.9 s. It got neither, and showed `override`. One that was away for 4 s got both.

**Cause.** One unanswered write and then a first line that no longer stands is also just what a stop at the panel looks like, behind a write that is ignored.

**Why the fix stays.** Sending all again would start a fan that a person has stopped. Leaving it off raises an alarm.

**Test.** `HoldsOnFaultyEquipmentTest.aDriveThatRestartsAtASecondWriteAndIsBackAtOnceGetsBoth` is the expected failure.
