# A second hold hid the order of a release

**Found by** an attempt to break the mends of owed commands.

**Showed.** Smoke and frost both held a fan, and both ended during a gateway's outage. The fan started before the damper that smoke's rule
releases first. A later hold of the value that the fan was owed anyway did the same.

**Cause.** `CatchUp.movers` counted only the release of the top hold, and only the newest command with the committed value.

**Fix.** Every step that the move needs counts, as in [the other side of this mistake](safety-stop-waits-for-a-lesser-stage.md). A command that
takes the very place of the ordered one [still loses its order](../../open-bugs/repeated-command-loses-the-order-of-then.md).

**Cost.** Such an output waits for the earlier stages of each of those commits.

**Tests.** `ReturnOrderTest#aFanKeepsTheOrderOfEveryReleaseThatItNeeds`, `#aHoldThatChangesNothingLeavesTheOrder`.
