# A search that could not end kept writers out of its bag for good

The fix for [far-else-starves-on-a-busy-bag](bug-far-else-starves-on-a-busy-bag.md) brought it. No release had that fix.

**Found by.** The tester of that fix.

**How it showed.** A join went through 150 rooms, and a `safety` client changed another of its bags every 0.4 s. Of 40 plain puts into the rooms, 12 to 16 aborted at their deadlines.

**Cause.** The search kept its bags still through every restart, and handed them to its next attempt, although a writer that it could not keep out undid it each time.

**Fix.** Once a round is lost while its bags are still, the attempt keeps none still again, and hands none on. So writers wait for at most one such search in vain in an attempt.

**Cost.** A search that loses a round by chance is unprotected until its rule's next attempt. Writers still wait for that one search.
In one run of the bug's script, on cores shared with a soak, no plain put aborted and the longest took 3.5 s, but 2 of 40 with a deadline of 2 s aborted.

**What is left.** In a second run, without the soak, 1 of those 40 aborted and the longest wait was 4 s. That is longer than one search, and was not traced for lack of time.

**Test.** `BusyBagsTest.aSearchThatSafetyWritersKeepUndoingDoesNotKeepTheOthersOut`.
