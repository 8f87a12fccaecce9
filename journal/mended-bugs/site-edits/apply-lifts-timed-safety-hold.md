# An edit lifted a seven-day lock-out without a word

**Found by.** A tester of the operator's tools, on real processes.

**Showed.** A fan was held at 0 for seven days. Its rows were removed by a slip and rolled back, or it moved to another building. `plan` named no hold, `apply` exited with 0, and the fan started.

**Cause.** `StrandedWork` passed over every timed hold, since one ends by itself. That is true when its rule goes, but not when its device or point does.

**Fix.** A timed hold is stranded like any other when its device or point goes. `EditUnderWorkTest.aStageThatAnEditMakesImpossibleIsGivenUp` now has to abandon the hold whose point changes its kind.

**Cost.** Such an edit waits for the hold, or needs a `release` or `--abandon-holds`.

**Test.** `SiteEditTest.anEditThatWouldCutATimedHoldShortIsRefused`.
