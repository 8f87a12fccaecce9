# A line that takes a token chose before the line above it

**Found by.** The author of the fix for [join-passes-over-an-older-tuple](join-passes-over-an-older-tuple.md), by its random test.

**How it showed.** With (4) and (3) in one bag, and (4) and (5) in another, `rd first (?x); get second (?y); if ?y > ?x` and a command to a fan committed with 3 and 4. The oldest tuple with which the first line can match is 4.

**Cause.** The token was bound early and the `rd` late, since only an `if` tied them. So the search went through the lower line's tuples first.

**Fix.** A line that stands above an early choice, and is tied to it, is early too (`BindingPhases`).

**Cost.** Its tuple is held while the devices vote, even if it is a counter.

**Test.** `BagOrderTest.theUpperOfTwoLinesThatAnIfTiesTogetherGetsItsOldestThoughOnlyTheLowerTakesAToken`.
