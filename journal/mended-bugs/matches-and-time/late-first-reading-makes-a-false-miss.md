# A late first reading made a false miss

**Found by** soak seed 86018852, under `no-false-miss`. It was listed as late-first-reading-makes-a-false-miss.

**Showed.** A wiped sensor's old value passed for observed from its boot until its first reading, 3.8 s later. A `when for` got a false `missed`. By the same cause a timer could count from the boot, and run out early.

**Cause.** A blank device keeps its events, and dates its boot by the oldest. It takes its readings only when it has joined. `LineHistory` allowed a second between the two.

**Fix.** [The line is blind until a reading of the new incarnation comes](../../decisions/rules/only-a-seen-reading-ends-a-match.md), in the sensor's building and in others.

**Tests.** In `UnseenReadingsTest`, `aWipedSensorsOldValueMakesNoSureMiss` and `aTimerCountsFromAWipedSensorsFirstReading`. The seed passes.
