# A rule's first firing is marked as a possible repeat

**Found by.** `honest-doubt`, in `rouse soak --plant --from 995`. The check was first changed to accept it, and a second reader had that undone.

**Shows.** A rule that has never committed fires with `may_be_repeat`, after an earlier match of it was superseded.

**Cause.** A superseded match is marked like one that has fired. Its leader remembered the difference, but only in memory. Seeds 83000136 and 83001189 have a failover before the next match.

**Fix.** The mark says that its match was superseded, and when that began. A match that may be the same one is then as old as it, under any leader, and repeats no commit.

**Cost.** One field in the log, at cluster version 5.

**Test.** `MisjudgedRecordsTest.aNewLeaderDoesNotTakeASupersededMatchForACommitThatTheNextMayRepeat`.
