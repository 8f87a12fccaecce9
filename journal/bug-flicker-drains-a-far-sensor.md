# A flickering far sensor spends more than the table allows (open)

**Found by.** An hour's run of the test for [meetings-are-not-rationed](bug-meetings-are-not-rationed.md), with matches of 10 ms in place of 300.

**Shows.** The sensor is three hops out at 10% loss. It spent an hour's 129,600 µC in half an hour, with 12 frames and 3.5 wake calls for each flicker.

**Cause.** Not traced, and 0.3.0 was not tried. The second reading withdraws the offer while its report is still on its way.

**Test.** `VainMeetingsTest.aSensorWhoseMatchKeepsEndingWithinItsReportKeepsToTheTable` is the expected failure.
