# A detector whose end was heard late hid the next fire

**Found by.** A tester of the rules, on real processes, and the author of the fix for [late-handover-splits-a-match](late-handover-splits-a-match.md).

**Showed.** One detector of an `rd any` cleared while its gateway restarted. Three seconds later another saw a new fire. The `safety` rule never fired, and nothing was recorded (P25, P27).

**Cause.** The second one's `true` was logged before the first one's earlier `false`, so the bags never showed the break.

**Fix.** A mark says when its firing began. A late reading that opens a clear break after that ends the match, and what the bags show is a new one.

**In doubt it is one match,** since a doubled commit is worse: if the break is under a second and a fiftieth of its age, if a time is only a guess, or if a pause or an outage of all coordinators has come since the firing.

**Cost.** One logged field, which needs cluster version 3. The firing waits up to 4 s for a third detector's backlog.

**Tests.** `LateReadingsTest.aFireThatBeganAfterAnUnheardEndFiresOnceThatIsHeard`, and the two after it.
