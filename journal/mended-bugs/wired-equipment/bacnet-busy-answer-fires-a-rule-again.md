# Each busy answer fired a rule again

**Found by.** An independent test of the connectors, on real processes with mock equipment.

**Showed.** On a controller without ReadPropertyMultiple, three `device-busy` answers gave four doses, though the input never changed.

**Cause.** Any error was the property's result, so the sensor had no reading and its match ended. A port could not say "ask again": a busy output, or a drive that was busy for over half a second, was a `fault`, which refuses `safety` too.

**Fix.** A busy error or abort, for a whole request or for one property among many, is asked again for half a second, as on Modbus. After that both ports reply `Busy`. That is no reading, so votes are withdrawn and wait, and it is no fault. Ten such replies in a row count as a refusal, so that somebody is told.

Treating it as no answer was passed over. The device would be `silent` after a second, and one register that is always busy would keep every hold from ending.

**Cost.** A sensor that was busy for good took its whole device with it, until [a later fix](bacnet-busy-sensor-refuses-a-safety-stop.md). A busy sensor can hold up a write for those ten replies.

**Test.** `FailedRequestsTest.aFailedRequestEndsNoMatch` and `equipmentThatIsBusyForSecondsShowsNoFaultAndRefusesNothing`.
