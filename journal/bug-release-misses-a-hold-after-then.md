# A release misses a hold that waits after `then`

**Found by** an independent test on real processes. The bug is open.

**Showed.** `rouse holds --release` said "Released 1 of the 1 hold" and exited with 0. A hold of that owner, which was waiting
after `then`, was made afterwards and stayed.

**Suspected cause,** by reading. `HoldsCommand.call` uses `ActiveHolds.of`, which leaves out holds that are only owed.

**Test.** `checks/bugs/run release-misses-a-hold-after-then` is expected to show it.
