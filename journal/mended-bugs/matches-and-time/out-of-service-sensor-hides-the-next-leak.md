# A sensor that was out of service hid the next leak

**Found by** a trial of 0.5.0 on real processes.

**Showed.** A stuck leak sensor was taken out of service, and the valve opened. A real leak at another sensor fired nothing.

**Cause.** The sensor still answered, so its stuck reading kept the match up.

**Fix.** [One place says how far a sensor counts](../../decisions/rules/disbelieved-sensors.md). Rules see no reading of such a device, in any building.

**Cost.** A rule that cannot do without the sensor has no match, where it was `blocked`. It gets `may_have_missed` when its other lines come to be met.

**Test.** `DisbelievedSensorTest.anyRuleFiresPastOneThatIsOutOfService` and the two after it.
