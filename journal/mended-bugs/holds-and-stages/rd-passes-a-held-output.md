# A damper opened while its fan was held off

**Showed.** `rd h/fan ("speed", >= 30)` was met by the base value while a `safety` hold kept the fan at 0, and the rule opened the damper. The manual said so, but it was no safe default.

**Fix.** A `rd` or `none` of an actuator must be met by the base value and by every hold that may keep the output: the top one, and those that show as timed ones end. `under holds` reads the base value alone.

- `HeldReads` judges this when a branch binds and again after its votes. It covers clients, `do` lines, `else` and other buildings. It needs no radio change, since holds are ordered with reads by their claims on the device.
- `HeldOutputs` shows the same to a rule's `when`, so a hold ends the match, stops a `when for`, and lets an alternative stand in. Loops, `watch only` and `why` use it too.
- No fact marks the end of a brief hold, so `HoldLapses` sets a timer.

| passed over | why |
|---|---|
| Only the guard at the commit | Time under a hold would count toward `when for`, `rd any` would keep choosing the held output, and a rule whose lines are not met would raise `blocked`. |
| `rd` sees the value in force, and not the base value | It is easier to explain. But the device can vouch only for its base value, a timed hold can end between the vote and the decision, and rules that never fired under 0.4.1 would begin to at the upgrade. The chosen rule only ever takes commits away. |
| Ending the match when a variable's base value differs from the hold | A `safety` rule would then be silent beneath a `comfort` hold. It stays due instead, so it raises `blocked`, and `check` warns of it. |
| Feeding holds to the buildings that follow a bag | It needs holds in feeds, pages and snapshots of copies, and their unlogged ends. The guard already keeps such a rule from committing. Only its timer would be wrong, so `check` refuses `when for` on another building's actuator unless the line says `under holds`. A stored site keeps such a rule, with a warning. |

**Tests.** `HeldReadTest`, `OutputReadsTest`, and three planted bugs. The soak's lines on actuators say `under holds` a third of the time.
