# A branch in doubt blinds a sensor

**The lock is a limit. The reading now reaches people.**

**Showed.** A branch had read a smoke sensor and promised, and then its home lost its majority. The sensor stayed locked and held its readings back, so its own building's smoke rule never fired.

**Found by.** The review of 0.2.0.

**Cause.** A promised branch keeps all its claims until it hears the outcome.

**Tried.** The sensor was let go 3 s after its home went quiet, since no commit is proposed on an older vote. That [broke a safety promise](commit-outlives-its-sensor-lock.md), and is undone.

**Why both promises cannot hold.** One is that the lock ends in 30 s; the other is that the `rd` still holds at the device when the transaction commits. Take two runs in which the home's leader writes the commit to its own
disk and sends it to a follower. In the first the follower stores it, so it is committed. In the second that message is lost. Then both machines stop, and come back with the leader's disk in the majority, after any length of time.
The sensor's shard hears the same in both runs, so if the lock is to end it must let go in both. The next leader finds the same entry in both, and cannot void it: in the first run it may have been acted on. So in the second it commits after the unlock.

**That holds wherever the decision is logged.** The argument needs only that the log which decides can lose its majority while the sensor's shard has one. Each way round it was looked at again, and none was built:

| idea | why it fails |
|---|---|
| The sensor's shard decides, or has a last word that it may refuse. | That word is then the commit point. A transaction may read sensors in two buildings, and only one can be last. With one sensor, the doubt moves to the home's fans and tokens. |
| The decision goes to a group of all coordinators. | Three of seven can be one building's whole shard. They go on while that group has no majority. |
| The entry has a time limit, and followers refuse it late. | A later leader that finds it on one disk of two cannot tell whether the third stored it in time. It must wait for that disk, and so no longer survives the loss of a minority. |
| A second entry confirms that the first reached a majority in time, and only then does anything act. | This would let the sensor go. But a decision on a majority of disks could then be void, so the commit is the second entry, and that can be as late as the first. Calling the first the commit is the weaker promise below. |
| The sensor stays locked, and its own rules commit on the reading that it holds back. | If the transaction in doubt commits after such a rule, the room has been acted on as smoky before a `rd` of "no smoke" commits. That is the same wrong answer without the unlock. |
| A transaction counts as committed from its proposal. | That is a weaker promise. |

So a design with one logged commit point, in which a device keeps what it has vouched for until it hears the outcome, has this wait. It is the blocking of two-phase commit, and ends when the home has a majority again.

**What people are told.** After 10 s an `in-doubt` alarm names each bag that is held. It does not say what the sensor reads, and a `safety` rule whose home is the lost building raises nothing.
So once the home has been quiet for 3 s, a new reading of a locked sensor that a `safety` rule or a limit reads opens the critical alarm `locked-reading`, with the value.

The firmware could hide it too. It kept at most 64 readings behind a lock, and then reported no more. Now the newest that it keeps gives way, and each is still reported. Older firmware raises `overflow` there.

**Test.** `LateMessagesTest.aLockedSensorsNewReadingIsACriticalAlarmIfSomethingVitalReadsIt` and `SamplesTest.aSensorThatIsLockedForLongReportsEveryReadingAndPublishesNoneUntilItIsReleased`.
`aSensorThatAPreparedBranchOnlyReadStaysLockedWithAnAlarmWhileItsHomeIsAway` has the lock itself. `rouse check` warns of each rule of another building that locks a sensor which a local `safety` rule reads (`FarLocksTest`).
