# A queued event opened the gas after a safety rule took the one before it

`soak` seed 228 found it, through the check `safety-stands`. Two presses wait for a rule. A `safety` rule takes the first and shuts the gas, and the leader dies. The second press, which is older than that put, opens the gas.

The commit that overtakes a wait also logs it. But that same commit had changed the head of the queue, and `HeldMatches` dated the new head by that change. An overtaken wait now keeps its date until it is logged.

It costs nothing, and no format changes. `PlantSeedsTest#anEventThatWaitedBehindTheOneWhichASafetyRuleTakesDoesNotUndoThatRule` failed before.
