# A pump started after its valve had closed (open)

**Found by.** A tester of the fix for [modbus-unanswered-write-keeps-another-hold](bug-modbus-unanswered-write-keeps-another-hold.md), on real processes.

**Showed.** One part held a valve open and its pump on, for 10 s each. The unit ignored or refused the pump's write for 18 s. The valve's hold ran out meanwhile, and then the pump ran its 10 s.

**Cause.** A hold began its time once its own register stood ahead of a stuck write. For a refused write that was older. That fix had extended it to an unanswered one.

**Tried.** A hold began only once the other holds of its part stood too. That [kept a pump on](bug-modbus-refused-second-hold-keeps-the-pump-on.md).

**Tried next.** A part whose hold ran out before it had stood whole was given up, and the equipment showed `fault`. That [locked out a drive that was only busy](bug-modbus-busy-drive-is-given-up-for-good.md), and
`rouse replace`, the only way on, then wrote the very line, since it is committed and in the shard's bag. It was undone.

**What stands.** The holds of a part begin together and end on time. A line that is stuck until then is written afterwards. A whole fix needs the gateway to drop one committed line, and the shard to take it out of its bag.

**Test.** `HoldsOnFaultyEquipmentTest.noLineIsWrittenOnceAHoldAboveItHasEnded` is the expected failure.
