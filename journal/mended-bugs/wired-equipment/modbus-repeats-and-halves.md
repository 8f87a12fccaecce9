# A Modbus write could be repeated, or stand in part out of range (mended)

**Found by.** A review of the manual's limits.

**Showed.** A gateway that died at a write to a `write_only` point made it again. A drive with only function 6 had 125.536 between the two words of a change from 60 to 70.

**The repeat.** A gateway that died just before sending and one that died just after have the same disk, and nothing can be read. That is now [a start in doubt](unsaved-write-restarts-a-stopped-fan.md): the part stays pending and the device shows `override`, unless `in_doubt` is `write`. A 0 or `false` is always written.
Ending the part as `dropped` was passed over. Its later lines would have gone ahead, and users would have had two kinds of doubt to learn.

A running gateway still repeats a write that got no answer. Some equipment closes its connection after every answer, and a request that crosses the close would need a hand-back each time.

**The halves.** Two words cannot be changed at once. Function 6 begins at whichever end keeps the mix in the point's range, so 60 to 70 passes through 4.464. With a `min` of 20 no order does. That write is now refused, unless the point's `write_function` is 6. Once the gateway knows that the drive lacks function 16, it votes `nok`. Before that the command commits, and shows `fault`.
Refusing every split was passed over: such drives could not even have been stopped after the upgrade. [A half that stays](modbus-half-written-value-stays.md) was mended earlier.

**Tests.** `ModbusLimitsTest.aWriteOnlyPointIsWrittenOnceThoughItsGatewayDiesAtTheWrite`, `aMixThatWouldLeaveTheRangeIsWrittenOnlyIfTheSiteAsksForFunction6`, and `DoubtfulWritesTest`.
