# The trend of a sensor that refused every read showed its last reading

**Found by** a trial of 0.5.0 on real processes.

**Showed.** A fridge warmed to 20 while its probe answered with exceptions. The trend said 5.

**Cause.** `fault` stood both for a device that lacks one reading and for one that is faulty as a whole. `DeviceVisibility` let the readings of both be seen.

**Fix.** [One place says how far a sensor counts](../../decisions/rules/disbelieved-sensors.md). The gap begins with the sample that tells of the fault or the override.

**Cost.** The sensors of an overridden drive have a gap too, though they may have been read well.

**Test.** `TrendRecorderTest.nothingIsSeenOfADeviceThatCannotBeBelieved`.
