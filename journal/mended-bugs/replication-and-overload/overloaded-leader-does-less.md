# An overloaded leader did less (partly open)

[The leader now keeps the reports itself](../../decisions/overload/one-intake.md), and the expected failure passes. Real processes still do less in a deep overload. The rest of this entry is from before that.

**Found by.** The review of 0.2.0.

**How it showed.** Past its limit a leader committed less than at it, and had elections.

**Cause and fix.** [Falling behind](../../decisions/overload/falling-behind.md) has the six causes, and the runs. A leader that is behind now has its gateways slow the reports, and levels off at twice its limit.

**Still open.** At about four times its limit it commits next to nothing, since every sample is logged and every missed match recorded.
It is not what stopped the cluster [at the peak](../../open-bugs/gateway-overload.md).

**What was tried.** In the expected failure a leader has time for 83 tasks a second, and its twelve cells' heartbeats are 60 messages. So a leader that was far behind asked for only one message
in each 300 to 1,000 ms from a gateway, but for `safety` rules' devices. That left 57 to 79 messages a second, in and out, and still no commit in any lap after the first slow one. What else took its time was not traced.
It would also have made a dead gateway slower to notice, and was not kept.

A second attempt traced it. Proposals take 30% of the tasks, since nearly each fact gets an entry to itself, and gateways that hear nothing for 500 ms double their heartbeats. More messages then come than the leader has tasks for.
So a leader that was behind proposed every 200 ms, and its gateways sent all that they had every 600 ms. The expected failure then passed, with 535 to 771 commits in a lap. But it charges each task the same,
so work that is batched costs it nothing. With each task charged its real processor time, at 150 cells and four times the leader's limit, the laps had 178 to 808 commits with the change, and 203 to 2,177 without.
Those are single runs on a busy machine, each calibrated for itself, so they show only that it was no cure. It would also have aged votes and hidden dead gateways, and was not kept. A fix has to pass that measure too.

**Cost.** Readings are up to 11 s late while that lasts.

**Test.** `ShardBenchTest.aLeaderWithTwiceTheWorkThatItCanDoSpendsNoMoreOnACommit`.

**Credits** have since replaced the gap between reports. By themselves they held [only in simulation](../../decisions/overload/credits.md). [With the congestion mended](../../decisions/overload/congestion.md), a real leader keeps 74% of its best at five times that load, and 41% at ten times.

**The waits of `safety`** behind other work have [an entry of their own](../holds-and-stages/safety-waits-behind-a-flood.md). The expected failure is about throughput alone.

**Starved coordinators still keep `safety` waiting,** mainly in the first six to eight seconds, while they work off what they took on before the limit. These are all the runs of `benchmarks/overload`
on four cores of a busy machine, some beside builds. None failed a check, and the longest lock was 21 s. "Never" means that some matches ended unserved, with a record.

| `safety` p99, in s | before those fixes | after | and unread batches for only 10 ms a turn (not kept) |
|---|---|---|---|
| `leader --cells 30 --cores 0.25 --carries 80 --times 8` | 4.5 | never, 4.9 | 1.8, never |
| the same with `--times 2` | | 1.7 | |
| `coordinators`, 30 or 40 cells, on 0.27, 0.32 and 0.46 cores | 3.1 | 2.1 | 1.0 |
| `gateways --cells 40 --share 0.3` | | 5.0 | |
| `radio --cells 2 --carries 165` | 0.6 | 0.7 | |
