# A commit came after its sensor had been let go

**Showed.** The fault search (`storm`, seed 78) stopped a home's log just after it had proposed a commit. The other building unlocked the sensor at 3.5 s, which then published a reading that did not fit. The entry was still on a disk, and committed at 5.4 s. `locked-at-decision` and `valid-at-decision` failed. It was never released.

**Cause.** [A fix for a blinded sensor](reader-in-doubt-blinds-a-sensor.md) let a sensor go once no commit could be proposed on its vote. One that had been proposed could still be committed later.

**Fix.** That fix is undone. A promised branch keeps its sensors until its home tells the outcome.

**Cost.** The blinded sensor is back, as in 0.2.0. A late answer was judged the lesser harm than a wrong one.

**Test.** `LateDecisionTest.aDecisionThatWaitsForItsLogFindsAnotherBuildingsSensorStillLocked`.
