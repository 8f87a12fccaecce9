# A reading that nobody heard during a pause is dropped at `resume` (open)

**How it showed.** It is what the fix for [pause-loses-safety-matches](bug-pause-loses-safety-matches.md) left.

**Cause.** A device joins again at `resume`, and drops its unreported readings. Only the rules know which of them mattered, so they would need the samples of the old incarnation. There was no time to try that.

**Test.** `PausedMatchTest.aReadingThatCameAndWentUnheardInThePauseIsMissed`, as an expected failure.

By reading, the same can happen to a sample that arrives after a later one as a pause begins: `UnloggedBags` counts from the first that it hears.
