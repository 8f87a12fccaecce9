# Trends under a clock that was ahead

**Found by.** The [independent check](independent-check.md#trends-under-a-clock-that-was-ahead), with `--seed 74105 --cells 4 --every-fault --clocks --lasting`.

**Showed.** Trends lacked 2,966 values and did not say so. 89 of them came after the clock was put right.

**Fix.** None: it is open.
`SeededTrendsTest.aReadingThatWasLoggedWhileTheClocksWereAheadStaysInItsTrend` is expected to fail. No test shows the values that were missing from after the correction.
