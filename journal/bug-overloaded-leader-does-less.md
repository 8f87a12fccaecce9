# An overloaded leader did less (partly open)

**How it showed.** Past its limit a leader committed less than at it, and had elections.

**Cause and fix.** [Falling behind](falling-behind.md) has the six causes, and the runs. A leader that is behind now has its gateways slow the reports, and levels off at twice its limit.

**Still open.** At about four times its limit it commits next to nothing, since every sample is logged and every missed match recorded. There was no time to try more.

**Cost.** Readings are up to 11 s late while that lasts.

**Test.** `ShardBenchTest.aLeaderWithTwiceTheWorkThatItCanDoSpendsNoMoreOnACommit`.
