# Trends freeze after a clock is put right

**Found by** an independent test on real processes.

**Showed.** The leader's clock was 120 s fast, and was put right. A sensor then read 500, 600 and 700. The trend had none of them,
and called itself whole.

**Cause.** `TrendRecorder.inOrder` takes a step back of under 300 s for rounding, and gives later samples
the earlier time, which is now in the future. `TrendSearch.answer` ends at the present.

**Fix and cost.** Those of [trends under a clock that was ahead](trends-under-a-clock-that-was-ahead.md).

**Tests.** `TrendClocksTest`, and the case of this name.
