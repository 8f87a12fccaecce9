# New equipment joined as overridden

**Found by.** An independent test of the fixes to equipment, on real processes with mock equipment.

**Showed.** A new fan's gateway was corrected before it had ever joined. It was not written its `initial` value, showed `override`, and refused a `safety` stop. 0.4.0 writes and stops it.

**Cause.** The gateway took a raised incarnation with no logged outputs for [a restored device](../wired-equipment/resume-restarts-a-stopped-fan.md). A move to another gateway raises the incarnation too.

**Fix.** The roster says when a device has never joined and no epoch has begun since it was added. Equipment that first joins after a restore, or after two pauses, is still left as it is found, since a lost log may have had its join.

**Cost.** One new field in the roster, and none in the log.

**Test.** `ModbusLimitsTest.aNewFanThatIsGivenAnotherGatewayBeforeItHasJoinedIsWrittenItsInitialValue`, and the case of this name in `checks/bugs`.
