# Following a large bag ran coordinators out of memory

**Found by.** A tester of the core.

**How it showed.** With 900,000 tuples in a bag of b2 and heaps of 2 GiB, an `apply` of one rule of b1 that read the bag stopped two of three coordinators with `OutOfMemoryError`.

**Cause.** A followed bag travelled as one message and one log entry. The follower asked again every 250 ms, and each request made a fresh copy, which took longer than that.
A follower that fell behind took the same path. Nothing bounded the copies either: every building could hold one of every bag.

**Fix.** Past 4 MiB the owner only says that the bag is `paged`, and the follower pulls it 2 MiB at a time, asking for each page once the last is committed (`FeedPager`).
The unfinished copy is always the oldest part of the owner's bag (`FollowedBags`), so the bag and both leaders may change meanwhile and nothing starts again. Rules that read it stand still and keep their marks,
so a match that lasted does not fire twice. Copies have their own eighth of the heap. One that does not fit, or outgrows it, is given up with an `unworkable` alarm for each of its rules, and fetched when it fits.

**Considered and not built.** Paging through a frozen image would never finish on a bag that changes 4,096 times during the copy. Keeping the old copy until the new one is whole doubles the heap that it needs.

**Test.** `LargeFeedTest`.

**Cost.** A rule sees no match while its bag is being paged. After a gap, `safety` rules get the `missed` alarm as before. Copies no longer count against a building's own tuples, so a node may hold an eighth of its heap more.
A cluster that is still at version 2 cannot log pages. There the bag travels whole, and only the piling up is prevented: such copies are a second apart for each 8 MB. That path has no test with a large bag.

**Measured.** In the bug's script, with three coordinators on three cores, `apply` took 1 s, the rule fired after 10.4 s, and all 86 commands committed in time. One leadership changed; why was not traced.
