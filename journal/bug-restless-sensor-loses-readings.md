# A restless sensor loses readings

**Found by.** A reading of the manual against the promises.

**What goes wrong.** With no deadband, a point that changes over twice a second can fall 40 s behind and lose readings.

**Fix.** None: it is open.
`SeededTrendsTest.aSensorThatChangesFiveTimesASecondLosesNoReading` is expected to fail: with the allowance spent, the trend lacks 26 of 50 readings.
