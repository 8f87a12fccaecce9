# A late end split a match ahead of the rest of its backlog

**Found by.** The tester of the fix for [late-handover-splits-a-match](late-handover-splits-a-match.md), which brought it.

**Showed.** A detector cleared and saw smoke again in an outage, with so many readings between that they took two frames. The match committed twice (P25).

**Cause.** The firing waited only if some device was unknown at the time of the late end, which may be long before the break.

**Fix.** It waits if any is unknown at the time of the newest change. A backlog that takes over 4 s is the open case of that bug.

**Test.** `LateReadingsTest.aLateEndBreaksNoMatchAheadOfTheRestOfItsBacklog`.
