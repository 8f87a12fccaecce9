# A busy building's late answers passed for silence

**Showed.** On coordinators short of processor time, a transaction across buildings aborted as `unreachable`, while the other building went on committing.
It is what [an earlier fix](../matches-and-time/far-work-starves-behind-large-commits.md) left untraced.

**Cause.** A home gave a shard up after 450 ms and three round trips of the network. The time that a message waits in either leader's queue was not in that.
So once those queues were longer, each round was given up just before its answer came. The answer cleared the suspicion, and the next round did the same.

**Fix.** Each batch between leaders says how late the last one in the other direction was read. The two lags add up to a round trip with both queues in it, whatever the clocks' offset.
The home's patience follows that, up to a trip of 1 s, and the next prompt exchange ends it. Release 0.4.1 sends no such lag, and gets the old patience.

**Cost.** If a shard that was a second behind then falls silent, its peers hold their own tuples for 3.5 s in place of 0.5.

**Test.** `BusyFarShardTest`, in which all four transactions aborted before. The trial on real processes was not repeated.
