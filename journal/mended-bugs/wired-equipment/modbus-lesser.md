# Writes out of order, a short hold, and rounding past max

**Showed.** Writes were redone out of order after a restart, a late hold of 20 s stood for 30 ms, and a value was rounded past `max`.

**Cause.** The journal redid points in its own order, a hold's time ran from its commit, and `Register.encode` knew no range.

**Fix.** Owed writes keep the order of their lines, a hold's time begins when its register has it, and rounding stays within the range.

**Cost.** None known.

**Test.** `CommittedWritesTest.writesAreRedoneInTheOrderOfTheirLines`, `aHoldWhoseWriteIsLateStandsForItsWholeTime` and `aValueIsNotRoundedPastItsMax`.
