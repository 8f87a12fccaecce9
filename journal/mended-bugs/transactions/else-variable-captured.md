# An `else` could never be met

**Showed.** An `else` that bound `?n` afresh had to find the value that `do` had bound to `?n` between two `if`s.

**Cause.** The lines of `do` and `else` were joined with their names as written.

**Fix.** `Variables` renames the variable of the `else`; see [none-variable-used-again](none-variable-used-again.md).

**Cost.** As there.

**Test.** `LanguageTest.elseBindsAfreshWhatDoBindsBetweenItsIfs`, `RandomLinesTest`.
