# A return to service fired a rule with `none` again

**Found by.** A trial of the fixes for sensors, on real processes.

**Showed.** A detector that read `false` throughout was put back, and a `safety` rule reopened a gas valve that a fitter had shut. It came with a fix after 0.5.0.

**Cause.** The return was logged as a blind time, which may hide the end of a match.

**Fix.** It is logged as a time that was not followed, which only restarts timers. See [One place says how far a sensor counts](../../decisions/rules/disbelieved-sensors.md).

**Test.** In `DisbelievedSensorTest`, `itsReturnDoesNotFireANoneAgain`.
