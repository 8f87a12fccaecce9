# A Modbus write can be repeated, or stand in part for a moment

**Found by.** A review of the manual's limits.

**Showed.** A gateway that dies at a write to a `write_only` point makes it again. A drive with only function 6 has 125.536 between the two words of a change from 60 to 70.

**Cause.** Nothing shows whether a write to such a point has landed. Function 6 carries one word.

**Fix.** Function 6 begins at whichever end keeps the mix inside the point's range, or nearest to it. The change from 60 to 70 now passes through 4.464. Two words cannot be changed at once, so with a `min` of 20 no order stays in range. [A half that stays](bug-modbus-half-written-value-stays.md) is mended.

**Still open.** The repeated write. A gateway that died just before sending and one that died just after have the same disk, and nothing can be read. Not repeating the write would lose a committed command in the first case. No alarm tells of the doubt.

**Test.** `ModbusLimitsTest.aWideValueStaysInItsRangeWhileFunction6WritesIt`. `aWriteOnlyPointIsWrittenOnceThoughItsGatewayDiesAtTheWrite` is expected to fail.
