# `plan` omits a firing that `resets` frees

**Found** in a trial of 0.5.0 on real processes.

**Shows.** An edit gives `resets` to a rule that waits for a latch. `plan` lists no firing, and `apply` opens the gas valve at once.

**Cause,** by reading. The rule keeps its match, and `FreedRules.mayInclude` knows only loosened interlocks and altered bags. By reading, a change to `keep early events` is missed too.

**Test.** `ForecastTest#aWaitingRuleFiresIfItMayNowResetItsLatch`, expected to fail.
