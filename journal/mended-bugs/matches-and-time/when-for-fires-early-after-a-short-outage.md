# A timer ran through a break that was heard late

**Found by.** A tester of the rules, on real processes.

**Showed.** One detector of `when for 20s; rd any` cleared while its gateway restarted, and 5 s later another saw smoke. The rule committed 9 s into that second match (P31).

**Cause.** As in [short-outage-hides-the-next-fire](short-outage-hides-the-next-fire.md), the bags never showed the break.

**Fix.** When a late reading shows a break, a timer that has yet to fire counts from its end. It does so in doubt too.

**Tried.** At first that was final, which [lost firings](timer-restarts-at-a-break-that-never-was.md). Now a reading that fills the break undoes it.

**Test.** `LateReadingsTest.aTimerDoesNotRunThroughABreakThatIsHeardLate`.
