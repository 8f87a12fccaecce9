# A dead drive was ok after a restart

**Showed.** A dead drive showed `ok` for 2 s after its gateway's restart, and a rule acted on that.

**Cause.** The device sent its boot sample before any survey, and any word counts as a sign of life.

**Fix.** Until the equipment has answered, and while it is silent, only "silent" is said.

**Cost.** Samples wait for the first survey.

**Test.** `CommittedWritesTest.aRestartedGatewaySaysOfADeadDriveOnlyThatItIsSilent`.
