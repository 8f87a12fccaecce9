# A late beginning swallowed the next match

**Found by.** The tester of the fix for [late-handover-splits-a-match](late-handover-splits-a-match.md), which brought it.

**Showed.** A held-up `true` made a new `when for` match count as the one that had fired, and the `false` behind it did not undo that. It never fired (P27).

**Cause.** Undoing it needs the firing's time and dated steps. A pause, an outage of all coordinators, cluster version 2 or a far store bag leaves none.

**Fix.** A match that is under way gives way to the old one only where that can be undone.

**Test.** `LateReadingsTest.aLateBeginningDoesNotSwallowAMatchWhoseTimerRuns`.
