# An `else` across buildings never runs while its first bag is busy

Open. The fix for [join-passes-over-an-older-tuple](bug-join-passes-over-an-older-tuple.md) brought it.

**Found by.** The tester of the fix for [else-commits-while-its-if-is-true](bug-else-commits-while-its-if-is-true.md).

**How it shows.** The guard is `rd a/rooms (?room, ?load); rd b/limits ("most", ?most); if ?load < ?most`, and every load stays over the limit. A client sets some room's load 20 times a second.
With 50 rooms and 2 ms each way between coordinators, none of three requests had its `else` within 12 s. Each took about 1 s on a quiet bag, or before that fix. With 300 rooms no delay was needed.
The requests behind it wait too, and the aborts mislead: they say that `rd a/rooms` could not be met.

**Cause, by reading.** The trial takes a round for each room, and holds nothing. `Rechecks` plays each round again by its position in the bag, and wants the same values. A `set` moves a tuple to the end, so one change during the search discards all of it.
Age and priority do not help, since no rival meets a claim.

**What was tried.** Nothing: there was no time for a change of this size to be tested. Taking the recheck out would bring back a wrong answer.
A search that has had to start again could hold its first bag against younger writers. Or a trial could send all of one step's solutions to the next in one round.

**A way round.** Name the bag with fewer tuples first. The busy bag is then searched within one round.

**Tests.** `PassedChoicesTest.anElseAcrossBuildingsCommitsThoughItsFirstBagKeepsChanging` is expected to fail. `anElseAcrossBuildingsCommitsAtOnceIfItsBusyBagComesLast` shows the way round.
