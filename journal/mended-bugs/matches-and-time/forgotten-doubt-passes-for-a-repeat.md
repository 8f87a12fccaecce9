# A forgotten doubt passed for a sure repeat

**Found by** `soak --rooms` seed 91301147, under `honest-doubt`, the only failure among 1,400 new seeds. Release 0.4.1 fails it too.

**Showed.** A `safety` rule rightly fired with `may_be_repeat` after its sensor was wiped. Four seconds later it raised `repeat`, though there had been two matches.

**Cause.** Two commits in one match are a repeat unless a doubt lies between them. The blind time was forgotten, and the first commit was moved up to the horizon.
The two usually fall together there. With an alternative in another building, the second was dated 189 microseconds later.

**Fix.** `MatchHistory` forgets the commits before a doubt together with it.

**Test.** `UnseenReadingsTest#aCommitThatMayBeARepeatNeverBecomesASureOne`.
