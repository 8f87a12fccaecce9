# `else` ran although the `if` could be true

**Showed.** With one bay free, one full and the gate's token missing, the rule showed "full".

**Cause.** Any unmet line of `do` led to `else`, which then found some tuple that made the `if` false.

**Fix.** After `do` fails, the lines down to each `if` are tried by themselves, in a round that asks no device and never commits. Only if they cannot be met does `else` follow. The line at which `do` stopped would not do as a guide, since lines are bound out of order. Random lines then showed `else` reading one tuple twice where `do` takes two, so such a guard has a second trial, whose values `else` keeps.

**Cost.** One or two more rounds for each `if` before `else`, each with a trip to any other building named. That no choice makes the `if` true was checked in the trial alone, which was [a bug](else-commits-while-its-if-is-true.md). The tuples that make it false are held until the commit, as before.

**Test.** `LanguageTest.elseWaitsForAMissingTupleWhileSomeChoiceMakesTheIfTrue`, `RandomLinesTest`.
