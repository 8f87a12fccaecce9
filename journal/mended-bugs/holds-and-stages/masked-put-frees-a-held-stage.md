# An equal put freed a stage that a hold was stopping

**Found by** a trial of 0.5.0 on real processes.

**Showed.** A stage `fan 80; damper 100` waited for a smoke hold on the fan. Another rule put the fan at 80 beneath the hold, and the damper opened.

**Cause.** An equal command superseded the waiting one as if it had done its work, so the stage lost the line that the hold stopped.

**Fix.** An equal command leaves the waiting one in place. A hold of the same value and another time counters it. See [the decision](../../decisions/holds-and-stages/stages-in-their-turn.md).

**Cost.** The stage sends its own command too, which wakes the device once more.

**Tests.** `StageInItsTurnTest#anEqualCommandFreesNoStageThatAHoldStops`, `#aShorterHoldOfTheSameValueCountersAWaitingOne`.
