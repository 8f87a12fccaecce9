# A restless reading is never copied to a far building

**Found** in a trial of 0.5.0 on real processes.

**Shows.** With 700 ms between coordinators, a rule copies a reading that changes every second to another building's damper. It did not move in 40 s, and three of six aborts blamed a healthy device.

**Cause,** by reading. A round outlasts the reading on which it was begun.

**Test.** `FarShardsTest#aReadingThatChangesEverySecondIsCopiedToAFarBuilding`, expected to fail.
