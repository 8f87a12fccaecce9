# `plan` listed a firing for an unchanged `let`

**Found by.** An independent test of the operator's tools.

**Showed.** In random edits, each compared with what then fired, `plan` twice listed a rule whose new setpoint left its `let` as it was. The rule did not fire.

**Cause.** `plan` compared the variables behind the `let`, as the shards did before cluster version 5.

**Fix.** From that version on, it compares with `UsedValues`, as they do.

**Cost.** None.

**Tests.** `ForecastTest#aNewSetpointFiresARuleOnlyIfItChangesTheLetThatItUses`, and the case `plan-lists-a-firing-for-an-unchanged-let`.
