# A building passed for full as long as its line was cut

**Found by** the tester of [the fix that caused it](../holds-and-stages/far-safety-put-waits-at-a-full-building.md), on real processes. No release has it.

**Showed.** A building was full when its line was cut, and was then emptied. At the other site every transaction below `safety` that put there aborted, with "the bags of ward are full", until the line was mended.

**Cause.** `ParcelSender` believed the last receipt until the next one came.

**Fix.** It believes it for 5 s. A full building that can be reached says so every second.

**Cost.** Lesser puts pile up during such a cut as during any other, so a `safety` put may wait behind them afterward.

**Tests.** `FullSiteTest.aBuildingThatWasFullWhenItsLineWasCutStopsNoPutsForTheRestOfTheCut` and `checks/bugs/run full-outlasts-a-cut`. Both failed before.
