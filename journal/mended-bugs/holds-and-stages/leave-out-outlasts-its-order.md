# `--leave-out` outlasted its order

**Found by** a trial of 0.5.0 on real processes.

**Showed.** A purge committed while its fan was out of service with `--leave-out`. The fan was put back and then died, and the damper opened without it.

**Cause.** The order was written into the later stages as `if able`. A part that the order had passed also stayed passed, even a proof's.

**Fix.** A later stage keeps its own words, and its follow-up asks whether the order stands. A part is passed on an operator's word only while that stands, and never while it awaits a proof.

**Cost.** Such an op has `left_out` without `if_able` in the commit. A commit from before cluster version 7 keeps its `if able`.

**Tests.** `StageInItsTurnTest#aLaterStageGoesWithoutItsFanOnlyWhileTheOrderStands`, `#aPartThatAnOrderHasPassedIsWaitedForAgainAfterIt`, `#aProofPassesAfterItsSensorHasBeenLeftOut`.
