# A match committed twice, unmarked, when a new leader heard a late word

**Found by** a trial of 0.5.0 on real processes.

**Showed.** Another site committed a second token while its line failed. The first was taken, the leader changed, and the word came. The rule fired again with no `may_be_repeat`.

**Cause.** The first guess, by reading, was that a new leader has no date for the commit. A fix for that left the script failing, and a trace showed a good date and a doubt duly raised. The doubt ended at one reading of the clock, and the match began at a later one. On the virtual clock both are equal, so no simulation could show it.

The search found two more. A word with no date was taken for the newest write. And a new leader dated a word by the first message that it had of that building, however long that had been held up.

**Fix.** A doubt reaches to the step that the word makes. A commit is ordered by its date only once a message has gone each way, and bounds the clocks to a second. Otherwise it is known only to follow its prepare, and any write since then puts the order in doubt.

**Cost.** Just after a failover, a few more firings say `may_be_repeat`.

**Test.** `LateCommitTest.aDoubtCoversItsMatchThoughTheClockMovesWithinATask` and `aWordThatIsHeldUpOnItsWayToANewLeaderBeginsNoSureMatch`.
