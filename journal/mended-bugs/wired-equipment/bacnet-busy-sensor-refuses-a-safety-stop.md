# One busy sensor refused a safety stop

**Found by.** An independent test of the fixes to equipment, on real processes with mock equipment.

**Showed.** An air handler's probe answered configuration-in-progress for good. A `safety` hold of its fan aborted, and the probe kept its old reading. 0.4.0 stops the fan.

**Cause.** Since the fix for [busy answers](bacnet-busy-answer-fires-a-rule-again.md), ten in a row were a fault of the whole device, though a broken sensor must leave the other points working.

**Fix.** From the ninth busy reading of sensors in a row, the port also reads another object of the device. If that answers, those sensors are read one by one, and a busy one has no reading. Dropping the reading without that look was passed over, since a controller that is busy as a whole would end matches again.

**Cost.** A command can still wait for those nine readings, about 5 s. Each later reading of the busy sensor takes half a second. The sensors that shared its request take one each until the gateway restarts.

**Test.** `FailedRequestsTest.aSensorThatStaysBusyLosesItsReadingAndTheFanTakesASafetyStop`, and the case of this name in `checks/bugs`.
