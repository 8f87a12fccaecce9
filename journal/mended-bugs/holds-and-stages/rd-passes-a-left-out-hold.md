# A read passed a left-out hold

**Found by** a trial of 0.5.0 on real processes.

**Showed.** A `rd` of a fan committed on its old speed after a `safety` hold at 0 had committed without the fan. When the gateway returned, the damper opened and the fan stopped.

**Cause.** Reads saw only the holds that the device had been given. A left-out `put` was passed in the same way.

**Fix.** A read, and a rule's match, must be met by both the given and the committed value. See [An output has one future](../../decisions/holds-and-stages/an-output-has-one-future.md).

**Cost.** A rule that reads the output stops matching at the commit, and not at the delivery.

**Tests.** `CommittedValueTest#aReadIsNotMetByAValueThatALeftOutCommandHasReplaced` and `#aRuleDoesNotMatchOnSuchAValue`.
