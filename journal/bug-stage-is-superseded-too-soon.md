# A later stage was superseded while it still kept its point (open)

**Found by.** A sweep of the seeded simulation.

**Showed.** In seed 9103497 a rule's commit took the point of a part that waited after `then`, 18 s after that part's commit. The run had several changes of leader, and two refittings of the first stage's device.

**Not traced, and no fix tried,** for lack of time. The commit was begun 8 s before it was decided, so its time may have been counted from too early.

**Test.** `FailingSeedsTest.aLaterStageKeepsItsPointForItsWholeTime` is the expected failure.
