# A loop ran free if one of its rules had a variable twice in a line

**Found by.** A tester of the fix for [own-note-throttles-a-rule](own-note-throttles-a-rule.md), which brought it. No release had that fix.

**Showed.** One rule read `("pair", ?n, ?n)` and set it to `("pair", 1, 2)`, and another set it back. They made 12,800 commits a second, with no alarm.

**Cause.** `LoopSense` tests tuples against a line's conditions alone, which both of these meet. No other line used `?n`, so it took the swap for one that the line could not notice.

**Fix.** A line whose variable occurs again, in it or in another, notices every swap.

**Cost.** None measured.

**Test.** `FalseLoopTest.twoRulesOfWhichOneHasAVariableTwiceInALineAreStillALoop`.
