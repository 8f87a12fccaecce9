# A restless sensor loses readings

**Found by.** A reading of the manual against the promises.

**Showed.** With its allowance spent, a point that changed five times a second fell 40 s behind, and its trend lacked 26 of 50 readings.

**Cause.** Such a sensor sent eight samples every 2 s, however many waited, until its backlog overflowed.

**Fix.** It stops saving on reports while more readings wait than one frame holds. A first try only sent full frames sooner, and left the device asleep for the answer. It still lost readings.

**What stays.** A point that changes over 25 times a second is still paced, as `BatteryTest` demands, or a loose contact would empty its battery. It loses readings and raises `overflow`, unless a `safety` rule names it.

**Cost.** Such a sensor sends more frames, and listens for their answers, so it drains its battery faster. That was not measured. It needs new firmware.

**Test.** `SeededTrendsTest.aSensorThatChangesFiveTimesASecondLosesNoReading`. At thirty a second, another test demands the alarm and a gap in the trend.
