# Reports stayed spaced for 20 s after a blackout

**Showed.** With `benchmarks/failures blackout`, on the virtual clock, waits were usual again only 19 s after the power returned. With no [spacing](safety-call-waits-in-a-swamped-cell.md) at all it took 6.

**Cause.** The boot reports of 133 devices set off the longest spacing, 3 s, which a device kept for 15 s. And the gateway counted everyone who had reported within two spacings, so the peak's usual reports held it up.

| One seed of six cells; sixteen of a swamp | usual after | lockdowns in the swamp: median, slowest |
|---|---|---|
| As it was | 19 s | 1.5, 2.6 s |
| Count and tell only those who report twice | 12 s | |
| The same, lapsing after three spacings | 5 s | 1.7, 4.0 s |
| The same, after two | 4 s | 2.4, 5.0 s |
| The same, after five, or two in silence | 6 s | 1.8, 4.5 s |
| Count one report only briefly; lapse after two in silence | 9 s | 1.7, 3.6 s |
| Stop counting single reports once they are the most | 14 s | not run; it should not act there |
| **That, and a lapse after 6 s at the latest** | **11 s** | the same |

The quicker ones all cost a wide `safety` rule in a swamp, which matters more than a blackout's last few seconds. The chosen one acts only on spacings longer than that swamp's.

**Test.** `SwampedCellTest#aBusyCellIsServedAsUsualSoonAfterAllItsDevicesHaveBooted`. It has nine late firings without the earlier lapse, and four with it.
