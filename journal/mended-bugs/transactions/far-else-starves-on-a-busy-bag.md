# An `else` across buildings never ran while its first bag was busy

The fix for [join-passes-over-an-older-tuple](join-passes-over-an-older-tuple.md) brought it.

**Found by.** The tester of the fix for [else-commits-while-its-if-is-true](else-commits-while-its-if-is-true.md).

**How it showed.** The guard is `rd a/rooms (?room, ?load); rd b/limits ("most", ?most); if ?load < ?most`, and every load stays over the limit. A client sets some room's load 20 times a second.
With 50 rooms and 2 ms each way between coordinators, none of three requests had its `else` within 12 s. Each took about 1 s on a quiet bag, or before that fix. With 300 rooms no delay was needed.

**Cause.** The trial takes a round for each room, and holds nothing. `Rechecks` plays each round again by its position in the bag, and wants the same values. One change during the search discards all of it.
Age and priority did not help, since no rival met a claim.

**Fix.** Once that has happened, the search names the bags that it chose from in each request, and their shards keep writers out (`SearchLocks`). That ends when its dead ends are held, when it waits for anything, or 1 s after its last request.
For an `else` only the trials need it. An attempt that then runs out of time hands the bags to its rule's next. The recheck is unchanged, so no answer rests on this.

**Weighed and not built.** Playing rounds again by value: each new load still needs a round, so a faster writer wins. Swapping the lines of the trial: no help if both bags are busy, or for a join.

**Cost.** Writers of such a bag wait for one search, about 200 ms for 50 tuples at a round trip of 4 ms on the virtual clock. One whose deadline is shorter aborts, and its result says why.
`safety` writers are never kept out, so a bag that they change during every search still starves it. A sensor's readings are [another bug](far-else-starves-on-a-changing-reading.md).

**Tests.** `PassedChoicesTest.anElseAcrossBuildingsCommitsThoughItsFirstBagKeepsChanging` and `BusyBagsTest`.
