# Trends freeze after a clock is put right

**Found by** an independent test on real processes. The bug is open.

**Showed.** The leader's clock was 120 s fast, and was put right. A sensor then read 500, 600 and 700. The trend had none of them,
and called itself whole.

**Suspected cause,** by reading. `TrendRecorder.inOrder` takes a step back of under 300 s for rounding, and gives later samples
the earlier time, which is now in the future. `TrendSearch.answer` ends at the present.

**Test.** `checks/bugs/run trends-freeze-after-a-clock-is-put-right` is expected to show it.
