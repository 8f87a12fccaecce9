# A timer started again at a break that never was

**Found by.** The tester of the fix for [when-for-fires-early-after-a-short-outage](when-for-fires-early-after-a-short-outage.md), which brought it.

**Showed.** Two detectors kept a `safety` match of `when for 20s` up for 26 s. One cleared and saw smoke again while its gateway was down, and then the other did.
There was no commit, no `missed` and no alarm (P25, P34, P35, P36).

**Cause.** The late `false` was followed by itself, and showed a break where the other detector was clear. The timer started again, and the `true` behind it did not undo that.
The match ended before the new time was up, and counted as judged.

**Fix.** Such a break is provisional. `TimerBreaks` keeps it beside the mark's earlier times, and the timer counts from the end of the last break that is still unfilled.
A restart for time that was not observed stays final. Only that kind marks the match as judged, or counts towards the `blocked` alarm.

**Limit.** The earlier times are in the leader's memory. If the leader changes between the reading that shows the break and the one that fills it, the restart stands,
so the firing is late, or lost if the match ends first. That is by reading the code; no test shows it.

**Test.** `LateReadingsTest.aTimerHasItsTimeBackOnceThatBreakIsFilled`.
