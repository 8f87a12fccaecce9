# A Modbus write can be repeated, or stand in part for a moment

**Found by.** A review of the manual's limits.

**Showed.** A gateway that dies at a write to a `write_only` point makes it again. A drive with only function 6 has 125.536 between the two words of a change from 60 to 70.

**Cause.** Nothing shows whether a write to such a point has landed. Function 6 carries one word.

**Still open.** Not repeating the write would lose a committed command whenever the gateway died just before sending it. Two words cannot be changed at once, and the other order gives 4.464. [A half that stays](bug-modbus-half-written-value-stays.md) is mended.

**Test.** Two tests of `ModbusLimitsTest` are expected to fail.
