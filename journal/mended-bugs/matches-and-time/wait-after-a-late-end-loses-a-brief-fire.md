# The wait after a late end lost a brief fire

**Found by.** The tester of the fix for [late-handover-splits-a-match](late-handover-splits-a-match.md), which brought it.

**Showed.** Just after a gateway's restart a detector saw smoke for 3 s, with everything up. The rule made no attempt, and the match was `missed`.

**Cause.** The wait of 4 s for other backlogs held any new match.

**Fix.** A match that begins after the late end was heard does not wait.

**Test.** `LateReadingsTest.aFireThatBeginsAfterALateEndWasHeardDoesNotWait`.
