# An error that met every leader's tick left its building without one (partly open)

**How it showed.** With an exception planted in a tick, each leader gave up its term, once a second. The building served nothing, not even the alarm. It takes a second bug to bring this about, and none is known.

**Found by.** The author of the fix for [one-error-stops-every-leader](../mended-bugs/replication-and-overload/one-error-stops-every-leader.md).

**Cause.** A tick, or a gateway's message, had no input to set aside.

**Fix.** Each part of the tick, and the hearing of each cell, is a duty with a name. One whose error repeats is left out by `DutyGuard` for 2 to 64 s at a time, until it works.
This was first rejected as giving wrong answers. That holds only for some duties, such as the clock. While one of those is left out the shard is halted, and says why.

**Cost.** Two changes of leader before a duty is left out, and about one a minute while the error lasts. After a vital duty's error has ended, the building may stay halted for up to 64 s, unless the alarm is acknowledged.

**Test.** `InternalErrorTest.anErrorThatRepeatsInADutyThatCanWaitDoesNotKeepItsBuildingFromServing`, and the one after it. No test plants an error in the hearing of a cell.
The test that errors come only once a second now plants its error in the takeover, with the same bounds.

**The clock.** A takeover also turns the clock, and did so outside its duty. So an error there still left no leader. It is now blamed on the duty
(`InternalErrorTest.anErrorInTheClockThatAlsoMeetsEachTakeoverLeavesALeaderThatSaysWhy`). The two tests that planted their error there now plant it in the next step of the takeover, with the same bounds.

**Still open.** An error in what a leader cannot do without: taking over, logging, or sending. Leaving that out leaves no leader either. Nor is a task named that a duty, a timer or another shard's message only queues,
unless it is for a rule or a transaction. `InternalErrorTest.anErrorThatMeetsEveryLeaderDoesNotKeepItsBuildingFromServing` is the expected failure.

Serving on regardless was passed over. An exception does not say whether the step was harmless, or left a prepared transaction unknown to the leader, which would then give its tuples to another.
