# A call point that is tested while out of service fires at its return

**Found by.** A trial of the fixes for sensors, on real processes. 0.5.0 has it too.

**Showed.** A call point was taken out of service and pressed. Its `safety` rule raised `blocked`, and started the evacuation when the device was put back.

**Cause.** Only readings are hidden from rules. An event stays in its bag until it is taken or expires.

**Not mended.** Discarding such events would also lose a real call made meanwhile, so each would need a record and an alarm. No fix was tried.

**Test.** `DisbelievedSensorTest.aButtonThatIsTestedWhileOutOfServiceSetsNothingOff`.
