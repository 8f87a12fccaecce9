# A watching rule stops after 256 tuples

**Found** in a trial of 0.5.0 on real processes.

**Shows.** A `watch only` rule that takes from a store bag records 256 of 300 firings. Nothing says that it has stopped.

**Cause,** by reading. `WatchingRule.review` returns once `leftLying` is full. That set is only in the leader's memory, so a new leader would record the same tuples again.

**Test.** `HiddenCapsTest#aWatchingRuleRecordsEveryTupleThatItWouldTake`, expected to fail.
