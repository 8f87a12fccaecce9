# `rouse holds --release` took no reason

**Found by.** An independent test of the clients, on real processes.

**Showed.** `--why` was an unknown option.

**Cause.** The command lacked the shared option, and so did `rouse logout`.

**Fix.** Both have it. This costs nothing.

**Test.** `DailyWorkTest.aHoldShowsWithItsOwnerUntilItIsReleased`.
