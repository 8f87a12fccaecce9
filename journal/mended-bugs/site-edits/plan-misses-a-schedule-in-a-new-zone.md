# `plan` and `replay` missed a schedule that a new time zone moves

**Found by.** An independent test of the operator's tools.

**Showed.** An edit of `time_zone` turned a schedule off, and `apply` slowed an air handler from 100 to 5. `plan` listed no firing, and `replay` said that no rule differed.

**Cause.** Both knew that the zone moves `clock`, but took a schedule for unchanged unless its declaration was.

**Fix.** Both judge every schedule again when the zone changes.

**Cost.** None.

**Tests.** `ForecastTest#aScheduleIsJudgedByTheNewTimeZone`, `ReplayTest#aNewTimeZoneMovesASchedule`, and the case `plan-misses-a-schedule-in-a-new-zone`.
