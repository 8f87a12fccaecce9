# A left-out release went before an older put

**Found by** a trial of 0.5.0 on real processes.

**Showed.** A heater jumped to a base value of 100 that a left-out put had replaced.

**Cause.** Whole parts were sorted by their earliest op, so a hold on one point took a release on another ahead with it. Releases of one priority also went in the order of their commits, and not from the bottom.

**Fix.** Each output takes its own steps, and a part is struck off op by op. See [An output has one future](../../decisions/holds-and-stages/an-output-has-one-future.md).

**Cost.** A part may take several follow-ups. Until cluster version 7 it goes whole.

**Tests.** `CatchUpTest#aReleaseWaitsForAnOlderPutThoughItsPartHoldsAnotherPoint`, `#twoPartsThatEachMustGoFirstOnOnePointAreDeliveredOpByOp` and `#holdsOfOnePriorityAreReleasedFromTheBottom`.
