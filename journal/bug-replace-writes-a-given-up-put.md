# Taking wired equipment back writes the `put` of a part that was given up (open)

**Found by.** The author of the fix for [modbus-refused-second-hold-keeps-the-pump-on](bug-modbus-refused-second-hold-keeps-the-pump-on.md), on real processes.

**Showed.** A part held a valve open and started a pump. The drive refused the start until the hold had ended, so the part was given up. `rouse replace` then started the pump, with the valve closed.
Until then the equipment showed `fault` and refused every transaction.

**Cause.** The `put` is committed, so it is in the shard's bag, and a join writes every output that the bag lists.

**Tried.** Writing the late line as soon as the drive takes it, which starts the pump with nobody there. Keeping the hold until the part stands whole, which keeps a pump on without bound.
Giving the part up was kept as the safest of the three. A whole fix needs the shard to take a command for a device in `fault`, or to undo a commit, and neither was built.

**Test.** `HoldsOnFaultyEquipmentTest.takingTheEquipmentBackWritesNothingOfThatPart` is the expected failure.
