# A `none` on a device stopped the leader while a `then` waited

**Showed.** `rd … (?p); none b1/lamp ("level", ?p > 1000)` stopped a majority whenever any commit of the building owed a stage.

**Cause.** A bound variable that fails its own test leaves an empty pattern, which names no point. It was dropped only after the checks that look the point up.

**Fix.** `Binder` drops it before every check. `rouse verify` no longer expects an op for such a line.

**Cost.** None.

**Test.** `LanguageTest.aNoneThatHoldsAnywayPassesAStageThatIsOwed`.
