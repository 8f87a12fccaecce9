# A rule on an event and a second line missed a match in silence

**Found by.** A tester of the core, on real processes.

**Showed.** A button was pressed while its gateway was down, and the ward was disarmed 8 s later. The `safety` rule on both left no record and no alarm.

**Cause.** `Hindsight` left out every rule with a line on an event, since an event is as good when it arrives. That is untrue once the other line has ended.

**Fix.** It follows those rules too. An event stands from when it was taken until its expiry was due. A match that the shard did show is never struck off.

**Cost.** A rule on an event and another bag now logs its lines' changes.

**Test.** `LateReadingsTest.anEventThatCameWhileTheOtherLineHeldIsMissedThoughThatHasEnded`.
