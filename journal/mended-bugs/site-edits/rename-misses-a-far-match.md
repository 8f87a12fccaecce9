# A rename raised `missed` for a far rule that then fired

**Found by** the scenario `far-aggregate`, with a rename after each entry.

**Shows.** A `safety` rule that reads another building owes a firing, and an edit renames it together with those bags. It raises `missed`, and commits 18 ms later under its new name.

**Cause.** The new text takes over what the old owed only if it meets the match. It had no copies of the renamed bags yet, and that was taken for no match.

**Fix.** `InheritedDebt` logs the debt in the rule's mark, and judges it when the copies have come, under whichever leader. A rule that takes tuples still records a miss, since a mark cannot say which events it owed.

**Test.** `RenamedDebtTest`.
