# A waiting stage is judged in its turn

**Problem.** Five trials of 0.5.0 on real processes had a stage go ahead when it should not. In each, something had been settled before the stage's
turn: that another commit had done its work, that its device could be left out, or that its proof's fan still ran. None of the options below was timed.

## An equal command

| option | verdict |
|---|---|
| Supersede unless the newer command is masked at its commit | The hold can come just after it, and the stage has still lost its line. |
| Keep the superseded line as a test that the stage must pass | A third kind of owed op, in every reader. |
| **An equal command supersedes nothing** | Chosen. The stage keeps all its lines, so the judge sees them. It costs one more vote and command. |

"Equal" includes a hold's time. Otherwise a hold for 1 s took the place of a lasting one, and the dampers opened after it had ended.
Two checks of the test bench had taken the old rule for right, and now demand that the stage carries its own command.

## `--leave-out`

The plan was a new field on each waived op. None is needed: a later stage's op has `left_out`, which says that its device did not vote, and no `if_able`.
The readers that told a device's op by `if_able` now ask `Ops.isOnADevice`.

## What overtakes a proof

| question | answer, and why |
|---|---|
| Which outputs count by their committed value? | Those above the proof. Below it, a hold only makes the stage wait, and a loop may go on moving the base value of a damper that the stage is going to hold. Those still count by their place. |
| Any change? | Not one to the value of the waiting `do` itself. Two firings of one rule would overtake each other. |
| A change beneath a timed hold? | If it would show before the proof's time is up. |
| The end of the wait's own timed hold? | No. A pulse on a start contact, and then a wait for the motor, is a usual form. |

## What went wrong

- The plan was to end lower waiting holds in the state, for every `safety` put. That would have raised no `hold-ended`. The fault was one `break` in `PlayedHolds`.
- The first test of that passed for another reason: the put ended the hold's wait for its proof. The hold is in a way out now.
