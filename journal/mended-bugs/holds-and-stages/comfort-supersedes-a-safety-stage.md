# A comfort rule cancelled a safety stage

**Found** by an independent test on real processes. With a first stage over 25 s late, a `comfort` put took the place of the stage that shuts the gas, and the next stage lit the "gas is off" lamp.

**Cause.** A promised point was kept for 25 s whatever the priorities, and later stages went on after any superseded one.

**Fix.** A lesser `put` waits for as long as a `safety` put is owed to its point. Letting it through and overwriting it later was passed over, since the outputs would then not follow the order of commits.
Where any waiting command is superseded by another value, the later stages wait for the alarm `dropped` to be acknowledged. Cancelling them was passed over: one of them may be the safe move.

**Cost.** While a `safety` stage is stuck, a person needs `hold` or `safety` priority to move its output. Three logged fields of cluster version 5.

**Tests.** `WholeStageTest`. The check `then-order` and a case of `ThenTest` demanded that later stages go on, and now forbid it.
