# A small setback brought the night back for the day

**Showed.** The clock was set back by seconds just after six. The night rule fired again and the day rule did not.

**Cause.** A repeat was judged by the minute of the firing, not by the last minute that its match had covered.

**Fix.** A rule's moment moves on with its match (`ClockFacts`). A rule that does fire in repeated time clears the later moments of rules on the same outputs, so they fire again.

**Cost.** It needs cluster version 3.

**Tests.** `DailyRuleTest.aClockThatIsSetBackIntoTheNightDoesNotBringTheNightBack`, and `aDrawnScheduleIsKept`, which draws schedules, summer time, setbacks, failovers and a rule on two sensors for 24 seeds.
