# A renamed rule that takes tuples raised `missed`, and then fired

It is what [an earlier fix](rename-misses-a-far-match.md) left.

**Shows.** A `safety` rule with a `get` owes a firing, and an edit renames it together with a bag of another building. It raises `missed` under its old name, and commits once under the new one. The alarm is false, and nothing is lost.

**Cause.** The new text has no copy of the renamed bag yet. `InheritedDebt.accept` logged the debt for later only if the rule took nothing, since a mark could not say which events were owed.

**Fix.** The mark holds those events. When the copies have come, the debt goes to the match that stands if that has them, and is missed otherwise. A later leader reads the debt back from the mark, so a second edit or a removal accounts for it too; before, that was silent. At cluster version 5 the mark has no such field, and the false alarm stays for the length of the upgrade.

**Test.** `RenamedDebtTest`.
