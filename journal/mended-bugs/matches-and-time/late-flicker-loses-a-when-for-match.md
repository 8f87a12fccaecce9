# A flicker that is heard late loses a `when for` match

**Found by.** The tester of the fix for [timer-restarts-at-a-break-that-never-was](timer-restarts-at-a-break-that-never-was.md), on real processes. It fails alike at 95a32ad4.

**Showed.** Two detectors saw smoke. While the first was cut off it cleared and saw smoke again, and then the second cleared. The match lasted 21 s, and a `safety` rule with `when for 18s` neither fired nor recorded a miss.

**Cause,** by reading. The late `false` leaves the bags with no match, so the mark is dropped, and the `true` behind it begins a new one. Only a match that has fired can be resumed. The steps that would show the miss are forgotten too soon.
A timer's earlier times are also only in its leader's memory, so a change of leader between the two readings loses them even where the mark stays.

**No fix was tried,** for lack of time. `FiredMatch` could keep and resume a mark that has yet to fire, in the log. Changes there have brought several new bugs, so one needs testing of its own.

**Mended** by [the timeline](../../decisions/rules/match-timeline.md). The timer counts from the beginning of the match that the steps give, so the late `true` joins the two halves again, under any leader.

**Test.** `LateReadingsTest.aTimerRunsOnThroughAFlickerThatIsHeardAfterTheOtherDetectorHasCleared`.
