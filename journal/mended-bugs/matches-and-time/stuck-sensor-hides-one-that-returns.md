# A stuck detector hid one that returned to service in alarm

**Found by.** A trial of the fixes for sensors, on real processes.

**Showed.** Detector 1 was stuck and out of service. Detector 2 came back into service during a fire, and the `safety` rule did not fire. 0.5.0 has it too.

**Cause.** Any device's return was taken for that of the fired match's own sensor.

**Fix.** A match lingers only on the sensors that carried it. See [One place says how far a sensor counts](../../decisions/rules/disbelieved-sensors.md).

**Test.** In `DisbelievedSensorTest`, `aStuckOneHidesNoneThatReturnsInAlarm`, and the two after it.
