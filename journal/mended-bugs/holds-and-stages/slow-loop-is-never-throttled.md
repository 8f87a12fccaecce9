# A rule that kept setting itself off was never throttled if each turn took over a second

**Found by** `soak` seed 83002882, through `no-progress`. A `safety` rule with two later stages fired every 1.5 s for good, with no alarm.

**Cause.** A loop counted as throttled only when it had to wait for its pace of one firing a second. Only then did it raise `throttled`, and slow down further.

**Fix.** It also counts when its next firing is due within half a second of its last commit. Counting every long cascade was passed over: a rule that
paces itself with `at most every` or `when for` would have been slowed too.

**Cost.** None but the slowing itself. A loop of several rules, each of which rests for over half a second, still goes at its own pace.

**Test.** `HeldBackRulesTest#aLoopWhoseTurnsAreSlowIsThrottledUnlessItRests`.

The seed's probes were refused rightly: each was under way when that rule commanded its point, and nothing lesser may undo that.
