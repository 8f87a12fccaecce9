# A loop opened a damper for a fan that had been stopped

An independent test of the core found it by reading, and showed it on real processes, also in 0.4.0. A loop read a fan's command and opened a damper while that was above 0. Its step waited for a hold on the damper.
One commit stopped the fan, shut the damper and ended the hold. The step then opened the damper, which stayed open until the next period. No serial order of the two commits gives that.

## The cause

A step leaves out its reads of devices and of other buildings, so that it wakes and locks none of them. Before the decision, `ControlLoop.stillWants` asked only whether the lines still had some solution, and not whether it was the one that the step carried.

## The fix

The step ends if a commit has changed what it read, and it would now put something else. Its turn is then worked out again, with the same elapsed time and what is left of its deadline.
It still counts from its turn, so it cannot undo a `safety` put that came between. Readings and aggregates are [left out as before](../holds-and-stages/loop-moves-on-a-failed-sensor.md).

| option | why not |
|---|---|
| Put the `rd` into the step | It wakes the device at each step. |
| Only end the step | A loop with a sleepy output that follows another loop's command could lose every period. |

Both were judged by reading.

## The cost

A turn can take several attempts, each with a record, and commits once at most. No format changes.

`LoopInputsTest` has two cases of the bug, one that guards a `safety` put, and one that guards a sleepy output. The case `waiting-loop-follows-a-replaced-command` shows it on real processes.
