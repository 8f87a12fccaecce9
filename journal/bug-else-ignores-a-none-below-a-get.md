# An `else` commits although a `none` below a `get` has become false

Fixed where the two patterns exclude each other. Open where they do not.

**Found by.** The tester of the fix for [else-commits-while-its-if-is-true](bug-else-commits-while-its-if-is-true.md).

**How it showed.** The guard was `get census ("count", ?n); none census ("recount"); if ?n < 100`. While the sign of the `else` voted, a client saw that nothing had been refused, and put ("recount").
The `else` then committed, in 9 of 10 races. The two commits have no serial order.

**Cause.** An `else` only reads what its guard would have taken, so that tuple could stand in the way of a `none` below. `Rule.otherwiseAfter` therefore left out every `none` on such a bag. A trial checked it, but a trial that passes holds nothing.

**Fix.** The `none` stays unless a taken tuple might fit it: the same bag, the same length, and no constant in one pattern that the other refuses. It is then held like any other line, so a put that fits it waits for the `else`.

**What is left.** With `get census ("count", ?n); none census ("count", _)` the line is still left out, and the race is as before. So it is where only variables or ranges tell the patterns apart. A second `get` has the same gap: as an `rd` it is content with the first one's tuple, so a rival may take its own.
The `else` would need lines that mean "but for the tuple that was read", in the matcher, the claims and the log. There was no time to build that, and nothing was tried.

**Tests.** `PassedChoicesTest.elseCommitsOnlyWhileANoneBelowAGetIsMet` guards the fix. `evenOneThatTheTakenTupleFits` and `andOnlyWhileASecondGetHasATupleOfItsOwn` are expected to fail.
