# A computed value locked a fan out

**Found by.** An independent test of the connectors, on real processes with mock equipment.

**Showed.** An output that keeps one decimal was commanded `100 / 3` and showed 33.3. It became an `override`, and refused a `safety` stop.

**Cause.** Besides the documented 2%, rounding had to be under ten units of the last place. So the more decimals a command had, the less was accepted.

**Fix.** Rounding is 2% of what was written, on Modbus and BACnet alike. A register of whole numbers that the write has not moved still does not count as rounded: 1450 after a write of 1453 looks just like the control word 1150 after an ignored 1151. The manual now says so.

**Cost.** A drive that caps 80 at 79 now shows `applied`, as the manual always said.

**Test.** `FailedRequestsTest.aComputedValueThatTheDriveRoundsIsAppliedAndASafetyStopFollows` and `MappedObjectTest`. Two rows of `ModbusPortTest` demanded the hidden bound, and now test each side of 2%.
