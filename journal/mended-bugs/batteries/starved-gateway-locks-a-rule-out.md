# A rule stays paced after its gateway was starved

**Found by.** The independent check, in a long run with seed 52003. It failed `no-match-forgotten`, `rules-resume` and `recovers`.

**Showed.** A button's rule last failed with `unreachable` while the gateways ran for a tenth of the time. It was not attempted in the remaining 13 minutes, and 64 presses went unserved.

**Cause.** On the virtual clock a like case is pacing. A gateway ran for 3% of a minute, in 22 rhythms, and two of the rule's devices were six hops out with 1 µA. After 13 of the runs the rule did not commit again.
Its first three failures were excused as a trouble of the radio. But the gateway neither reported the device silent nor the cell crowded, so the trouble seemed over, and the next try was held against the rule.
With four failures and 0.14 to 0.35 of a day wasted, it was paced for 20 minutes to 2.5 hours. The real run's record fits that, but does not list rounds, so it is not proven to be the same.

**No fix was tried,** for lack of time. The shard would have to take a gateway that is behind for a trouble, and wake nobody until it has caught up. Pacing less would not do: the waste is already at the battery table's limit.

## How it was mended

A gap of 600 ms in its heartbeats now makes the gateway a culprit, and [the breaker](../../decisions/devices/breaker.md) wakes nobody until they have been on time for 2 s. `StarvedGatewayTest` holds in all 17 of its rhythms.
