# A pump started after its valve had closed

**Found by.** A tester of the fix for [modbus-unanswered-write-keeps-another-hold](bug-modbus-unanswered-write-keeps-another-hold.md), on real processes.

**Showed.** One part held a valve open and its pump on, for 10 s each. The unit ignored or refused the pump's write for 18 s. The valve's hold ran out meanwhile, and then the pump ran its 10 s.

**Cause.** A hold began its time once its own register stood ahead of a stuck write. For a refused write that was older. That fix had extended it to an unanswered one.

**Tried.** A hold began only once the other holds of its part stood too. That [kept a pump on](bug-modbus-refused-second-hold-keeps-the-pump-on.md).

**Fix.** The holds of a part begin together, and a part whose hold runs out before it has stood whole is given up. The pump then never starts.

**Cost.** See that bug.

**Test.** `HoldsOnFaultyEquipmentTest.theHoldsOfOnePartStandAndEndTogetherThoughTheLaterIsStuckAtFirst` and `aPartWhoseHoldRunsOutBeforeItsNextLineIsWrittenIsGivenUp`.
