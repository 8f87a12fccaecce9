# An attempt blamed the battery for its own failed rounds

**Found by.** `checks/independent/run --peak --blackouts --seed 72002`, at `3a615dc8`.

**How it showed.** One attempt of a turnstile's rule aborted after 5 s with `budget`: "it keeps failing, and is held back for 1 s". No outcome had yet failed on that device, so `budget-is-earned` failed.

**Cause.** Three rounds can fail inside one attempt, and open [its breaker](../../docs/guide/batteries.md#after-failures). The attempt then waited for the breaker, and its record named only that last obstacle.
That run's record is gone, but a directed test gives the same abort.

**Fix.** An attempt that runs out of time behind a breaker names what stopped its own last round, if that woke devices. The breaker still opens, since the waste was real.

**Cost.** None.

**Test.** `EarnedBudgetTest`.

The same run had [a slow rejoin](rejoin-by-snapshots-is-slow.md).
