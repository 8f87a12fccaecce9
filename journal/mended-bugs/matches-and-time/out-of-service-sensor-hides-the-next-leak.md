# A sensor that was out of service hid the next leak

**Found by** a trial of 0.5.0 on real processes.

**Showed.** A stuck leak sensor was taken out of service, and the valve opened. A real leak at another sensor fired nothing.

**Cause.** The sensor still answered, so its stuck reading kept the match up.

**Fix.** [One place says how far a sensor counts](../../decisions/rules/disbelieved-sensors.md). Rules see no reading of such a device, and its building leaves them out of its feed.

**Cost.** A rule that cannot do without the sensor has no match, where it was `blocked`. In the sensor's building it gets `may_have_missed` when its other lines come to be met. In another it gets nothing, since a copy does not say why a reading has gone.

**Test.** `DisbelievedSensorTest.anyRuleFiresPastOneThatIsOutOfService` and the two after it.
