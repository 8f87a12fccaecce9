# A disabled rule with a `hold` fired when it was renamed

**Found by.** An independent test of edits to a running site.

**Showed.** `apply` exited with 0, the `disabled` alarm closed, and the plant moved.

**Cause.** A rename was recognised by the rule's printed lines, and a hold's line has its rule's name as the owner. Nothing was refused, since only newcomers of the same template counted as doubtful.

**Fix.** Orders follow [one map of what rules become](../../decisions/site-edits/succession-of-rules.md). An edit is refused if a disabled rule goes while a possible heir comes.

**Cost.** Removing a disabled rule and adding a similar one takes two edits.

**Tests.** `SuccessionTest#aRuleThatIsRenamedWithItsRoomStaysDisabled` and `#aDisabledRuleWhoseHeirIsInDoubtStopsTheEdit`.
