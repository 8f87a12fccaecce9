# A transaction passed an older one, gave way to it and passed it again, without end

**Found by.** `BackupCutTest`, which did not end after the fix for `two-counter-jam`.

**Showed.** One transaction began thousands of rounds at one instant of the virtual clock, each lost as "it gave way to an older transaction", and the heap filled.

**Cause.** A home's own branch may join its convoy ahead of the first in a counter's queue. That first had lost patience, and made it give way at once. It began again with no trip in between, and found the convoy still open.

**Tried.** Letting only a first round join a convoy. That ended the circle, and `BatteryRationTest.andKeepUpAtARoundTripOfATwentiethOfASecond` then missed its bound.

**Fix.** No branch of the home's own joins a convoy ahead of one that has already made another give way (`CounterBatches.mayPass`).

**Test.** `BackupCutTest`.
