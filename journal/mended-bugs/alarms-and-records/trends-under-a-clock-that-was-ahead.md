# Trends under a clock that was ahead

**Found by.** The [independent check](../../decisions/testing/independent-check.md#trends-under-a-clock-that-was-ahead), with `--seed 74105 --cells 4 --every-fault --clocks --lasting`.

**Showed.** Trends lacked 2,966 values and did not say so. 89 of them came after the clock was put right.

**Cause.** One number, the leader's date, was both a sample's time and its place in its series. Samples of a date that was taken back lay in the future, where no search looks.

**Fix.** The two are parted. `TrendClock` stores samples by ticks that never run back, and notes each step of the date, which it finds by comparing an entry's date with its steady time. `TrendDates` turns ticks into dates at each read. It believes the present clock, then those that agree with it, then those that lasted longest, and fits the rest between them. The steps are in the snapshot.

| passed over | why |
|---|---|
| Search beyond the present | The rows are out of order, and later mix with that day's true ones. |
| Never let the date run back | That is [the freeze](trends-freeze-after-a-clock-is-put-right.md), for 40 days. |
| Rewrite the files at a step back | The new date may be the wrong one. |
| Move all earlier rows by each step | A year's drift that is put right would misdate the year. |

**Cost.** A snapshot holds up to 1,024 steps, and two numbers for each device. The dates of rows near a step can change at the next step. A step forward cannot be told from an outage, so rows from a clock that was always behind keep their dates. The files' format is unchanged, and what 0.4.0 stored under a wrong date stays there.

**Tests.** `TrendClocksTest`, `TrendDatesTest`, and `SeededTrendsTest.aReadingThatWasLoggedWhileTheClocksWereAheadStaysInItsTrend`. The run that showed it was repeated once, and passed all 51 checks.
