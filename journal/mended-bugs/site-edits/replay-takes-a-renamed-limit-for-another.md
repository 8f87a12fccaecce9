# `replay` took a renamed probe's limit alarm for another

**Found by.** An independent test of the operator's tools.

**Showed.** An edit only renamed a probe. `replay` gave two differences: one alarm would have gone, and another come.

**Cause.** A limit alarm's name contains its device's. `Renaming` knew only whole names of devices and rules, and alarms were counted without it.

**Fix.** `Renaming` gives the names in force of limits and of alarms' subjects too.

**Cost.** None.

**Tests.** `ReplayTest#aRenamedSensorKeepsItsLimitAlarm`, and the case `replay-takes-a-renamed-limit-for-another`.
