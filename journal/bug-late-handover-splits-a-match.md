# One match fired twice when it passed to a detector that was heard late

**Found by.** The tester of the fix for [when-for-over-two-detectors-is-missed-in-silence](bug-when-for-over-two-detectors-is-missed-in-silence.md). Release 0.2.0 has it too.

**Showed.** Smoke passed from one detector of an `rd any` to the next while their gateway was down. Four rooms of six got a second commit, and with a timer some got a false `missed`.

**Cause.** The first one's `false` was logged before the second one's earlier `true`, so the bags showed a gap that never was.

**Fix.** When a late reading begins a match, and by the readings' own times the lines have held since the last one ended, it goes on as that match, which has fired.

**Not covered.** The readings' times are trusted only to about a second, so a shorter overlap still fires again. So does one whose bridging reading comes after a third detector's, or to another leader.

**Cost.** None.

**Test.** `LateReadingsTest.aMatchThatPassesToADetectorWhichIsHeardLateFiresOnce`. `evenForANewLeader` is the expected failure for what is left.
