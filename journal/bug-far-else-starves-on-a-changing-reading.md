# An `else` across buildings never ran while a sensor in its guard kept reporting

Fixed where one of the two bags has few tuples. Open where both have many, and for a join in `do`.

**Found by.** The tester of the fix for [far-else-starves-on-a-busy-bag](bug-far-else-starves-on-a-busy-bag.md).

**How it showed.** The guard read a meter and 50 rooms in one building, and a limit in another. With a reading every 0.5 s the `else` had not run after 15 s. 0.2.0, which does not check that no choice makes the `if` true, took 0.5 s.

**Cause.** The search takes a round for each room, and each round rests on the reading. A new one undoes them all, and nothing can keep a sensor still.

**Fix.** When a reading undoes a search of more than eight rounds, the transaction goes straight to its trial, with the last building's lines first. Whether some choice makes the `if` true does not depend on that order.
The rooms are then searched within one round. If the trial passes, `do` follows in its own order. If it is undone too, the order changes back.

**What is left.** With many tuples in both bags either order is long. A join must take its oldest choice, so it cannot change the order. Nor are lines moved past a `none` of their building.
Sending all of one step's solutions to the next in one round would mend these. There was no time to build that.

**Cost.** A `do` that can be met may start one trial and 50 ms later after such a reading.

**Tests.** `BusyBagsTest.anElseCommitsThoughASensorInItsGuardKeepsReporting` guards the fix. `anElseOverTwoBagsOfManyTuplesCommitsThoughASensorInItsGuardKeepsReporting` is expected to fail.
