# A match of several sensors has no record if their late readings reach two leaders (open)

**How it showed.** It is what the fix for [two-sensor-match-lost](bug-two-sensor-match-lost.md) left.

**Cause.** The past of each line is in the leader's memory. If one device's readings were logged by an earlier leader than the other's, a `safety` rule raises "may have missed a match", but no rule gets its attempt. That past would have to be part of the replicated state. There was no time to try that.

**Test.** `LateReadingsTest.aMatchWhoseReadingsCameToTwoLeadersIsOnRecord`, as an expected failure.
