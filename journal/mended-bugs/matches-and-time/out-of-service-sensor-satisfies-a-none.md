# Taking a detector out of service met a `none`

**Found by.** A trial of the fixes for sensors, on real processes.

**Showed.** A detector in alarm was taken out, and a rule on `none` of that alarm became due and raised `blocked`. Nothing committed. It came with a fix after 0.5.0.

**Cause.** Its reading was hidden from every line.

**Fix.** A reading that breaks a `none` stays in sight. See [One place says how far a sensor counts](../../decisions/rules/disbelieved-sensors.md).

**Test.** In `DisbelievedSensorTest`, `takingItOutInAlarmMeetsNoNone`.
