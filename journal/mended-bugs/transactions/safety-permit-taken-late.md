# A safety request took its permit after just over 1.5 s

**Found by.** The test suite, once the fixes of 0.3.0 were merged.

**How it showed.** Of twelve `safety` requests that wait for a permit and then command devices six hops out at 20% loss, the first committed 1,525 ms after its permit. The test allows 1.5 s.

**Cause.** The permit had nothing to do with it. One far device locked within 570 ms, and its votes were lost. After 32 unanswered tries, which took a second, the gateway took it for probably gone and
put it behind all other work, although a `safety` transaction waited for it alone. The shard is told of a silence only later, so nothing hurried it.

**Fix.** A device that owes a `safety` vote keeps its place until it is reported silent, unless collisions are losing frames. That request now commits after 1,183 ms, and the other eleven within 410 ms. Loss can still make any vote late.

**Cost.** A dead device that a `safety` transaction needs is tried at full rate until its silence is reported, which takes at least 1.5 s.

**Test.** `BusyChannelTest.aSafetyVoteIsPressedForUntilItsDeviceIsReportedSilent`, and `WaitingTest.aSafetyRequestWhoseBagHasChangedManyTimesWithoutBringingItsTupleStillGoesAhead`.
