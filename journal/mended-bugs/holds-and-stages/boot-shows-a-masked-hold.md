# A boot moved an output to a hold that it had just ended

**Found by.** `checks/independent/run --drills dead-detector waste --seed 83013`, at `8f7567472`. `highest-hold-wins` failed once.

**Showed.** A pump had a `safety` hold of 2 s, and a `comfort` hold of 2 s beneath it, when its power was cut. A boot ends both. The output went from the first to the second, and then to its base, all in one turn.
So for a moment it was driven to a value that no longer held, and that had never been in force.

**Cause.** `HoldTimers` ended the holds that were due in the order of their list, and the output follows each change. Any turn in which two holds of one output were due could do the same. 0.4.1 has the same code.

| option | why, or why not |
|---|---|
| One change in flash that ends several holds | It needs a new format. Not built. |
| **End the masked holds first, and those that drive an output last.** | Chosen. The end of a masked hold moves nothing, so the output moves once, to what remains. |

**Test.** `HoldTest#aPowerCutThatEndsTwoHoldsNeverMovesTheOutputToTheLowerOne`. Without the fix the fan goes 70, 30, 0.
