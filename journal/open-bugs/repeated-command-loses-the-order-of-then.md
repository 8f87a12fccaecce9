# A repeated command loses the order of `then`

**Found by** an attempt to break the mends of owed commands.

**Shows.** `put damper 1 if able; then; put fan 80 if able` is left out whole. Another commit repeats `put fan 80 if able`. The fan returns
first, and starts before the damper has moved.

**Cause.** The repeat supersedes the fan's left-out part, and the order is kept by that part's commit. The newer part would have to inherit
its `EarlierStages`, which is a change of what is stored.

**Test.** `ReturnOrderTest#aRepeatOfTheFansCommandLeavesTheOrder`, expected to fail.
