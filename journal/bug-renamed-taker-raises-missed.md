# A renamed rule that takes tuples raises `missed`, and then fires

Open. It is what [an earlier fix](bug-rename-misses-a-far-match.md) left.

**Shows.** A `safety` rule with a `get` owes a firing, and an edit renames it together with a bag of another building. It raises `missed` under its old name, and commits once under the new one. The alarm is false, and nothing is lost.

**Cause.** The new text has no copy of the renamed bag yet. `InheritedDebt.accept` logs the debt for later only if the rule takes nothing, since a mark cannot say which tuples were owed.

**A fix** would log their ids with the debt.

**Test.** `RenamedDebtTest#aRuleThatTakesItsFarTupleFiresWithoutAnAlarm`.
