# An `else` waited although it could be met

**Found by.** The check of the fix for [else-for-a-missing-tuple](else-for-a-missing-tuple.md), which brought it.

**Showed.** Where `do` takes from a bag and names it again above an `if`, `else` ran with the first choice of tuples that makes the `if` false.
If its own lines could not be met with those values it waited, even when another choice would do. Nothing wrong committed.

**Cause.** Such a guard has a second trial, without which `else` could commit on one tuple read twice. `else` kept that trial's values, and never went back to it.

**Fix.** `Backtracking` keeps the trial's place. When `else` cannot be met, the trial is played again for its next solution. Every step of the trial then counts as a choice, since
the lines of `else` may link steps that share no name.

Weighed and not built: adding the lines of `else` to the trial. They would see the bags without the tuples that the guard took, which `else` leaves in place.

**Cost.** Two rounds for each choice that fails. They count towards the limit of 1,024 that choices across buildings already had. Not timed.

**Test.** `LanguageTest.elseTriesEachChoiceOfADoThatNamesItsBagAgain` and `elseTriesChoicesInTwoBuildingsThatOnlyItsOwnLinesLink`.
