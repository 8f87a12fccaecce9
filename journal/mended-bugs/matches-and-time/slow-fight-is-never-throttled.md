# Two rules that keep setting each other off slowly are never throttled

`soak` seed 86005940 found it, through `no-progress`. Two rules moved one output back and forth every 2 s for three minutes. One was a `safety` rule, so each lesser put that came meanwhile was refused.

**Cause.** A rule counts as throttled only if it has to wait for its pace, or [rests for under half a second](../holds-and-stages/slow-loop-is-never-throttled.md). Each of the two rests while the other commits.
The cascade would have to say whether any rule on its way has paced itself, as with `when for`, since such a cycle is meant.

**Fix.** A rule that paces itself [ends its cascade](../../decisions/rules/logged-cascades.md), so any cascade of 32 is a loop, however slow.

**Test.** `HeldBackRulesTest#twoRulesThatFightSlowlyAreThrottled`, which failed before.
