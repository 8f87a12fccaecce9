# A safety stop waited for a lesser commit's stage

**Found by** an attempt to break the mends of owed commands. It came with the order of returns, and 0.5.0 does not have it.

**Showed.** A returned fan ran on in smoke for 38 s behind a dead damper, and for good if an interlock stopped that damper. The damper was
the earlier stage of a `normal` commit that released the fan's hold.

**Cause.** `CatchUp.movers` took the release of the top hold for a part of the move, even where a higher command made the move alone.

**Fix.** It now plays the steps, and leaves out each that the move can do without: the lowest first, and then the newest. The part with the
committed command counts too, unless it is lesser than those that remain. That covers a `safety` put, and a lesser hold of the same value.

**Cost.** The steps of one output are played once for each of them. A `safety` release still waits for a lesser command that gives the output its
next value, since the output moves only once.

**Tests.** `ReturnOrderTest#aSafetyStopWaitsForNoStageOfALesserCommit`. The circle of `#inACircleTheLowerCommitGivesWayWithAnAlarm` was made by
this mistake, so its lesser hold now has a value of its own, and the higher commit is `manual`, which does not latch.
