# A cell with a dead radio stayed healthy

**Showed.** The radio died and its gateway lived. Its devices stayed `ok` with no alarm, and the backup never took over.

**Cause.** A frame that was not sent counted as no try, so no device was ever found silent.

**Fix.** The gateway says that its radio is lost when the driver has not answered for 3 s, or nothing has left on one channel for 3 s in six tries. The keeper prefers a gateway with a radio. Otherwise the alarm `radio` stands, and the radio's devices become `unreachable`. A dead radio is handed its last failure every 2 s, to see whether it is back.

**Cost.** A cell that also has wired equipment goes to its backup too, which does not serve that. A gateway of 0.2.0 says nothing of its radio. A gateway that restarts with a dead radio takes its cell back for a few seconds.

**Tests.** `LostRadioTest`, `RemoteRadiosTest.aRadioThatStopsAnsweringIsGoneUntilItAnswersAgain`.
