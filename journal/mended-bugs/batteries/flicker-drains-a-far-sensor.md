# A flickering far sensor spent more than the table allows

**Found by.** An hour's run of the test for [meetings-are-not-rationed](meetings-are-not-rationed.md), with matches of 10 ms in place of 300.

**Shows.** The sensor is three hops out at 10% loss. It spent an hour's 129,600 µC in half an hour, with 12 frames and 3.5 wake calls for each flicker.

**Cause.** A sensor that has offered sleeps until its outcome is due, 240 ms later on that path. If a second reading withdraws the offer it listens at once, and repeats its report. The gateway still took it to be
asleep. It held the release back for the 240 ms, and answered each repeat with a call.

**Fix.** A withdrawn offer has no stamp, so the gateway sees it, and sends the release at once.

**Test.** `VainMeetingsTest.aSensorWhoseMatchKeepsEndingWithinItsReportKeepsToTheTable`.
