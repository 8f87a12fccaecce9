# A release misses a hold that waits after `then`

**Found by** an independent test on real processes.

**Showed.** `rouse holds --release` said "Released 1 of the 1 hold" and exited with 0. A hold of that owner, which was waiting
after `then`, was made afterwards and stayed.

**Cause.** `HoldsCommand` asked only for the holds that had been made.

**Fix.** It releases those that are owed too. Such a release waits for the stage like any transaction, and the command exits with 1 if it aborts.

**Cost.** Up to 5 s for each hold whose stage is stuck.

**Test.** `checks/bugs/run release-misses-a-hold-after-then`.
