# A left-out value that Modbus equipment cannot take stays owed

**Found** by reading.

**Shows.** A drive with only function 6 is silent, and a 32-bit `put` is left out. When it returns, the value cannot be written a word at a time within its range, and the part stays `left-out`.

**Cause,** by reading. `ModbusPort.canWrite` depends on the register's contents, so the commit cannot refuse the value. Nothing gives up a delivery that is refused, and the output's catch-up waits behind it.

**Test.** `WiredRangeTest#aLeftOutValueThatCannotBeWrittenIsSettledWhenItsDriveReturns`, expected to fail.
