# A proof outlived its own timed hold

**Found by** an attempt to break the mends of owed commands.

**Showed.** A rule held a fan for 4 s, and waited 30 s for airflow. A slow switch closed after the fan had stopped, and the damper opened.

**Cause.** Only another commit ended a wait, and the end of a hold is none.

**Fix.** `TimedHoldsAbove` closes the wait once such a hold has gone, by its time or with a wipe, and the output has another value. The
judge asks it, so nothing new is stored.

**Cost.** A timed hold that only pulses a starter must last until its proof comes. `ProofsKept` accepts the hold's end as a cause of
`unproven`, but does not demand it.

**Tests.** `StageInItsTurnTest#aProofEndsWithTheTimedHoldAboveIt`, `#aProofEndsWithABriefHoldThatAWipeCutsShort`.
