# A search that could not end kept writers out of its bag for good

The fix for [far-else-starves-on-a-busy-bag](far-else-starves-on-a-busy-bag.md) brought it. No release had that fix.

**Found by.** The tester of that fix.

**How it showed.** A join went through 150 rooms, and a `safety` client changed another of its bags every 0.4 s. Of 40 plain puts into the rooms, 12 to 16 aborted at their deadlines.

**Cause.** The search kept its bags still through every restart, and handed them to its next attempt, although a writer that it could not keep out undid it each time.

**Fix.** Once a round is lost while its bags are still, the attempt keeps none still again, and hands none on. So writers wait for at most one such search in vain in an attempt.

**Cost.** A search that loses a round by chance is unprotected until its rule's next attempt. Writers still wait for that one search.
In one run of the bug's script, on cores shared with a soak, no plain put aborted and the longest took 3.5 s, but 2 of 40 with a deadline of 2 s aborted.

**A second cause.** In another run 1 of those 40 aborted, and the longest wait was 4 s. On the virtual clock those waits came when no bag was still.
A search that has been undone binds all its lines early, so it holds its bags during each round. A writer from another building queued behind it, and `Admission` serves such a writer only
once the shard's own work is through. By then the search had begun its next round, and being older it had the bag again. That went on for up to 1,024 rounds.

**Its fix.** A branch that is queued behind a transaction with more than 8 rounds is served as soon as the bag is free. In one run of the bug's script none of 160 puts aborted, and the longest took 0.22 s.
A writer whose deadline is shorter than one search of a still bag can still abort, as [that fix](far-else-starves-on-a-busy-bag.md) says.

**Tests.** `BusyBagsTest.aSearchThatSafetyWritersKeepUndoingDoesNotKeepTheOthersOut` and `noWriterWaitsOutItsDeadlineBehindASearchThatSafetyWritersKeepUndoing`.
