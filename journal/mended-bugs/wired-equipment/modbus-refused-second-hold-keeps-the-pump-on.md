# A refused second hold kept the pump on

**Found by.** A tester of the fix for [modbus-pump-starts-after-its-valve-has-closed](modbus-pump-starts-after-its-valve-has-closed.md), on real processes.

**Showed.** One part held a pump on and set its speed, for 10 s each. The drive refused the speed, and the pump still ran after 45 s.

**Cause.** That fix began no hold's time until all the part's holds stood.

**Fix.** The rules for a stuck write are listed at `OwedWrites`. Once one timed hold of a part stands ahead of such a write, the time of them all runs.
In the bug's script the pump now stops after 10.5 s.

**Cost.** A line that is still stuck then is [written without the hold](modbus-pump-starts-after-its-valve-has-closed.md).
A hold that is written late ends with the others, so it stands for less than its time. Ahead of an ignored write a hold's time begins after three tries: one of 10 s stood for 13.6 s.

**Test.** `HoldsOnFaultyEquipmentTest.aHoldEndsOnTimeAheadOfItsOwnStuckLineAndTheDriveServesAgainAfterwards` and `aHoldEndsAlthoughTheRestOfItsOwnPartGetsNoAnswer`.
