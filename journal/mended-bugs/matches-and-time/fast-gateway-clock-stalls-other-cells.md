# A gateway's fast clock stalled the rules of other cells

**Found by.** The tester of [the fix for a suspended leader](../transactions/suspended-leader-commits-old-vote.md), which caused it. No release had it.

**Showed.** On real processes, with one gateway's clock at three times the rate. A `safety` rule on 21 sensors of another cell had not fired after 40 s, in two runs of two.
A rule on one sensor fired, and raised `stale-vote` for a vote of "10074 ms" that was 67 ms old. At 1.2 times the rate, fresh votes were told as 1.8 s old.

**Cause.** Whenever any gateway's copy of the leader's clock gained 50 ms, all that it had ever gained was added to every vote of the building.
The same test missed a true standstill if the gateway sent more often than each 50 ms, as a busy one does.

**Fix.** `SuspendDetector` adds up only a burst, in which the copy gains faster than time passes. A gateway is still believed at once. But if another gained nothing from 2 s before to 2 s after,
it is ignored until it has not gained for a minute. Waiting for a second gateway's word was passed over, since the old vote would have committed by then.

**Cost.** A gateway whose clock jumps still has votes asked for again for about 4 s, and can cause a false `stale-vote` then. If all of a building's gateways run at over twice the rate, that looks like a leader that keeps standing still.

**Tests.** `SuspendDetectorTest`, and the case `fast-gateway-clock-stalls-other-cells`.
