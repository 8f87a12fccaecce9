# A busy drive counted as faulty

**Showed.** By reading: exception 06 made the device `fault`, and a survey could open a connection after its driver had stopped.

**Cause.** All exceptions were treated alike, and a survey did not know of the stop.

**Fix.** `PatientBus` repeats a busy request for 500 ms, and sends nothing once it is closed.

**Cost.** A busy drive's survey can take 500 ms longer for each request.

**Test.** `CommittedWritesTest.aBusyDriveIsAskedAgain` and `aStoppedDeviceAsksNothingMore`.
