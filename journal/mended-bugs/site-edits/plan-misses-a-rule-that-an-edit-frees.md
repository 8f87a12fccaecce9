# `plan` missed a waiting rule that the edit frees

**Found by.** An independent test of the operator's tools.

**Showed.** A rule matched, but an interlock refused its command. An edit removed the interlock, and the pump started at once. `plan` named neither the rule nor the pump. A new setpoint in the rule's `do` did the same.

**Cause.** `plan` took any standing match of an unchanged rule for one that had been served.

**Fix.** `FreedRules` finds the rules whose actions name a device of a changed interlock, or a bag whose tuples the edit changes. If such a rule's lines can be met after the edit, `plan` asks `why` whether it has yet to fire. A new field in the API was passed over, since a leader of 0.4.0 would not fill it. The case fails if those sentences of `why` change.

**Cost.** One request for each such rule that matches. A rule is also listed if a changed interlock still refuses it.

**Tests.** `ForecastTest#aWaitingRuleFiresIfItsInterlockGoes`, `ForecastTest#aWaitingRuleFiresIfANewSetpointMeetsItsActions`, and the case `plan-misses-a-rule-that-an-edit-frees`.
