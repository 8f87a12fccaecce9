# An edit made a match of late readings

**Found by** `soak --rooms` seeds 83102406 and 83103791, under `no-false-miss`. A rule on two bags was recorded as `missed`, though its lines had never held together.

**Cause.** An edited rule's steps begin at the edit. Late readings from before it were put just after it, and so beside another line that had come to hold only after they were over.

**Fix.** If another line has changed since such a reading, its step says how much earlier it may be. The match is then no longer sure, and the rule "may have missed" it.

**Cost.** None.

**Test.** `HiddenMatchesTest.lateReadingsFromBeforeAnEditMakeNoSureMatchWithALineThatHeldOnlyAfterThem`.
