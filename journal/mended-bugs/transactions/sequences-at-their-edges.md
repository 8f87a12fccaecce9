# Aggregates, labels and settings gave wrong answers at their edges

They were found by trying the manual's sentences beside pauses, edits, dead sensors and summer time.

| what happened | cause | mended by |
|---|---|---|
| At `resume` a rule fired on a schedule that had ended in the pause. A new rule fired with 800 from a setpoint that the same edit had capped at 600. | A derived value changes by a transaction, which ranked behind the firings. | The first change of a leader or a plan, and each that comes from the clock, ranks before all. A loop's turn waits for it. |
| A `safety` rule with `if ?smoke or max of … > 60` did not fire on smoke while the thermostats were dead. | An aggregate is a hidden `rd`, which is not lazy as its operand is. | `rouse check` demands a `default` unless the rule needs the value whichever way its conditions go. |
| A schedule that ended at 01:30 came on again in autumn's second hour, and a span in spring's lost hour never came. | It went by the local time alone. | It goes by the time with its offset. That needs no state, so a failover cannot upset it. |
| `label of … = "exhaust"` was false for `Exhaust`, and a cell `25 °C` was quietly not above 20. | Constant conditions were folded before their types were checked, and by exact text. | Labels compare as in `where`, and an ill-typed condition is not folded. |
| A `let` with a quorum that no line used demanded nothing. | Its hidden line was dropped. | It is a mistake. |
| A bag that became a setpoint lost its tuples unasked. | Only a name that went counted as a loss. | It needs `--drop-tuples`. |
| `plan` showed an aggregate's default as the new output after a rename. | It read the devices by their new names. | It reads them by their former ones. |
| `rouse txn` changed a setting with no reason, and so with no entry in the audit. | Only the API's route asked for one. | The building of the setting asks, so another building's transaction is bound too. |
| Taking `g36-vav`'s dead thermostat out of service made the whole site a mistake. | Its `count` then had no device. | An aggregate that always has a value may be left with none. |
| `rouse run` of `theatre-setback` broke `true-settings`: the schedule ended 25 s before the record said it should. | Time 0 waited for `start` only if a line named `clock`. | A schedule counts too. |

## Options not taken

- Ranking every derived change first. A restless glob would then starve readers that need a radio round.
- A value for "unknown", which would make aggregates lazy. Every operator, the matcher and the checks would need a third truth value, and the author would still not have said what a dead sensor means.

## Still slow

`rouse test` plays each step of a loop as a whole transaction, so a week of busy loops takes seconds.
