# An `else` across buildings never ran while a sensor in its guard kept reporting

**Found by.** The tester of the fix for [far-else-starves-on-a-busy-bag](far-else-starves-on-a-busy-bag.md).

**How it showed.** The guard read a meter and 50 rooms in one building, and a limit in another. With a reading every 0.5 s the `else` had not run after 15 s. 0.2.0, which does not check that no choice makes the `if` true, took 0.5 s.

**Cause.** The search takes a round for each room, and each round rests on the reading. A new one undoes them all, and nothing can keep a sensor still.

**Fix.** When a reading undoes a search of more than eight rounds, the transaction goes straight to its trial, with the last building's lines first. Whether some choice makes the `if` true does not depend on that order.
The rooms are then searched within one round. If the trial passes, `do` follows in its own order. If it is undone too, the order changes back.

**The second fix.** With many tuples in both bags either order is long. A join must take its oldest choice, so it cannot change the order. Nor are lines moved past a `none` of their building.
So once a reading has undone a search, or it has taken a second, a step lists up to 256 more solutions and the next step tries them all (`ChoiceBatches`).
Each choice that is ruled out is played again before the commit, like any failed round. That also ends a search whose bag `safety` writers keep changing.
A reading that changes within every few round trips still starves it, as it would any transaction that compares that reading.

**Cost.** A `do` that can be met may start one trial and 50 ms later after such a reading. A batch takes a leader up to 50,000 tuples of search. Four fields are added to messages; a leader of 0.4.0 ignores them, and is searched as before.

**Tests.** `BusyBagsTest.anElseCommitsThoughASensorInItsGuardKeepsReporting` guards the first fix, and `anElseOverTwoBagsOfManyTuplesCommitsThoughASensorInItsGuardKeepsReporting`, `aJoinOnAChangingReadingTakesItsOldestChoiceThatFits` and `anElseCommitsThoughSafetyWritersKeepChangingItsBag` the second.
