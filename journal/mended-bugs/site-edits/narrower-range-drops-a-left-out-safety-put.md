# A narrower range dropped a left-out `safety` put

**Found by** a trial of 0.5.0 on real processes.

**Showed.** A dead damper was owed `put 0` at `safety`. Its replacement's range began at 10, and the edit threw away the command, its latch and its alarm. The new unit opened to 100.

**Cause.** An edit gave up every owed op outside the new range, as it does for a stage that has yet to commit.

**Fix.** A left-out command is clamped, with the alarm `range`. It keeps the value that was committed, so a rollback brings that back. A left-out hold also outlasts its point's `initial`. See [the decision](../../decisions/site-edits/owed-work-through-edits.md).

**Cost.** The field `Op.unclamped`, from cluster version 7.

**Tests.** `OwedThroughEditsTest#aLeftOutCommandIsClampedUntilTheRangeIsRolledBack`, `#aLeftOutHoldOutlastsItsPointsInitialValue`.
