# An overloaded leader did less (partly open)

**Found by.** The review of 0.2.0.

**How it showed.** Past its limit a leader committed less than at it, and had elections.

**Cause and fix.** [Falling behind](falling-behind.md) has the six causes, and the runs. A leader that is behind now has its gateways slow the reports, and levels off at twice its limit.

**Still open.** At about four times its limit it commits next to nothing, since every sample is logged and every missed match recorded.
It is not what stopped the cluster [at the peak](bug-gateway-overload.md).

**What was tried.** In the expected failure a leader has time for 83 tasks a second, and its twelve cells' heartbeats are 60 messages. So a leader that was far behind asked for only one message
in each 300 to 1,000 ms from a gateway, but for `safety` rules' devices. That left 57 to 79 messages a second, in and out, and still no commit in any lap after the first slow one. What else took its time was not traced.
It would also have made a dead gateway slower to notice, and was not kept.

**Cost.** Readings are up to 11 s late while that lasts.

**Test.** `ShardBenchTest.aLeaderWithTwiceTheWorkThatItCanDoSpendsNoMoreOnACommit`.
