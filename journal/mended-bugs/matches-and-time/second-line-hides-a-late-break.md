# A second line on a sensor hid a break that was heard late

**Found by.** The tester of the fix for [one-line-stands-in-for-another](one-line-stands-in-for-another.md), which brought it.

**Showed.** A detector that two alternatives read cleared in an outage, and another saw smoke 5 s later. The `safety` rule did not fire again.

**Cause.** To find a break, one line is wound back to before the late reading. The other stayed empty, and that fix let it deny the old tuple.

**Fix.** A line denies a tuple only where the question is whether to resume a match.

**Test.** `TwoLinesOnOneSensorTest.anEndThatIsHeardLateOnBothLinesDoesNotHideTheNextMatch`.
