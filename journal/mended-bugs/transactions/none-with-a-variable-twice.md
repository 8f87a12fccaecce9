# A `none` with one new variable twice stopped the leader

**Showed.** `none b1/pairs (?x, ?x)` beside `(1, 2)` stopped each leader in turn. So did `drop`, and a rule with either.

**Cause.** A pattern cannot say that two fields are equal, so the decision carried `(_, _)`. The log found that broken, and aborted what the leader had committed.

**Fix.** The matcher marks such a pattern as inexact. The leader's claims and a prepared branch keep the wide pattern, which orders every put that could matter. The decision carries an empty one. No format changes, so a stored rule runs at any cluster version. Where a field gives the variable its value, as it always does on a device, the pattern is made exact.

**Cost.** The log's second check of store bags does not cover such a line, and nor does `rouse verify`.

**Test.** `LanguageTest.aNewVariableTwiceDeniesOnlyEqualFields`, `RandomLinesTest`.
