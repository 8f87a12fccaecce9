# A failover made a gas alarm pass for a repeated minute

**Showed.** A `safety` rule for working hours matched twice in a minute. The leader died, and the valve stayed open.

**Cause.** A new trigger counted its first bag, the clock, as just changed, so the match was taken for a repeat.

**Fix.** Only a match that a turn of the clock begins can be a repeat (`RepeatedTimeGuard`).

**Cost.** None known.

**Tests.** `DailyRuleTest.aSecondMatchOnAReadingInTheSameMinuteIsNoRepeatToANewLeader`.
