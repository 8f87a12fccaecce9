# A branch in doubt blinds a sensor

**Open.**

**Showed.** A branch had read a smoke sensor and promised, and then its home lost its majority. The sensor stayed locked and held its readings back, so its own building's smoke rule never fired.

**Cause.** A promised branch keeps all its claims until it hears the outcome.

**Tried.** The sensor was let go 3 s after its home went quiet, since no commit is proposed on an older vote. That [broke a safety promise](bug-commit-outlives-its-sensor-lock.md), and is undone.

**Why both promises cannot hold.** One is that the lock ends in 30 s; the other is that the `rd` still holds at the device when the transaction commits. Take two runs in which the home's leader writes the commit to its own
disk and sends it to a follower. In the first the follower stores it, so it is committed. In the second that message is lost. Then both machines stop, and come back with the leader's disk in the majority, after any length of time.
The sensor's shard hears the same in both runs, so if the lock is to end it must let go in both. The next leader finds the same entry in both, and cannot void it: in the first run it may have been acted on. So in the second it commits after the unlock.

**What could get round it.** Neither was tried, as each changes the commit protocol or a promise.

- The sensor's shard takes part in the decision: the home commits only on a second word from it, which it may refuse once it has let go. Then that shard's outage blocks the home's locks instead, and each such commit takes another log write.
- A transaction counts as committed from its proposal. That is a weaker promise.

**Meanwhile.** After 10 s an `in-doubt` alarm names each bag that is held, the transaction and its home. It is no fix.

**Test.** `LateMessagesTest.aSensorThatAPreparedBranchOnlyReadIsLetGoInThirtySecondsThoughItsHomeStaysAway`, as an expected failure. The test after it shows the alarm.
