# An `else` may wait although it could be met (open)

Where `do` takes from a bag and names it again above an `if`, `else` runs with the first choice of tuples that makes the `if` false.
If its own lines cannot be met with those values it waits, even when another choice would do. Nothing wrong commits.

This comes with the second trial of [else-for-a-missing-tuple](bug-else-for-a-missing-tuple.md), without which such an `else` could commit on one tuple read twice.
A fix has to go back to that trial for its next solution.

`LanguageTest.elseTriesEachChoiceOfADoThatNamesItsBagAgain` is the expected failure.
