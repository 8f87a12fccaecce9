# An `else` committed although a `none` below a `get` had become false

**Found by.** The tester of the fix for [else-commits-while-its-if-is-true](else-commits-while-its-if-is-true.md).

**How it showed.** The guard was `get census ("count", ?n); none census ("recount"); if ?n < 100`. While the sign of the `else` voted, a client saw that nothing had been refused, and put ("recount").
The `else` then committed, in 9 of 10 races. The two commits have no serial order.

**Cause.** An `else` only reads what its guard would have taken, so that tuple could stand in the way of a `none` below. `Rule.otherwiseAfter` therefore left out every `none` on such a bag. A trial checked it, but a trial that passes holds nothing.
A second `get` or an `rd` had the same gap: in the `else` it is content with the first one's tuple, so a rival could take its own.

**First fix.** The `none` stays unless a taken tuple might fit it: the same bag, the same length, and no constant in one pattern that the other refuses. That left `get census ("count", ?n); none census ("count", _)`, and the second `get`.

**Second fix.** The trial that chose the values of the `else` is kept like a failed round, with those that failed before it. `Rechecks` plays it again before the commit, takes and all, and it must find the same values.
Each tuple that it found, and each pattern that it found absent, is then held as a dead end. So a take or a put that would change the choice comes after the `else`, and a promise logs that with the fields that it had.
On a device the `rd` of the `else` already orders every later write. An event that the device itself raises after that check counts as coming after the `else`, as it does for any dead end.

**Weighed and not built.** Lines that mean "but for the tuple that was read", in the matcher, the claims and the log. Refusing such rules, which 0.2.0 accepts.

**Cost.** One more search for such an `else`. A taker of a tuple equal to one that its guard found waits for it, through its devices' votes. A leader of 0.2.0 checks nothing.

**Tests.** `PassedChoicesTest.elseCommitsOnlyWhileANoneBelowAGetIsMet` and the four after it. `RacingJoinsTest.anElseWhoseGuardNamesABagAgainChoseTheOldestTuplesThatItsTurnAllowed` compares random races with a serial replay.
