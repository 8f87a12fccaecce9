# The status lacks some alarms after a change of leader

**Found by.** The author of the fix for [failover-clears-radio-alarm](failover-clears-radio-alarm.md).

**Shows.** After a failover, `rouse status`, `rouse alarms` and the console lack an alarm of the kinds `protocol`, `halted`, `in-doubt`, `throttled`, `too-slow`, `crowded` and `battery` until the new leader has noticed
its condition for itself, which takes 10 s for `in-doubt`. The webhook and the MQTT bridge keep it meanwhile.

**Cause.** These conditions live in a leader's memory.

**Fix.** Every condition is logged as it opens and clears: see [the life of an alarm](../../decisions/alarms-and-records/alarm-life.md). An earlier try stopped at the fact that a new leader cannot tell a condition that has ended from one that it has yet to see.
It now says so: such an alarm is `unconfirmed` until the leader has noticed it or has had the time to. The client's table of those times went into the shard, and `AlarmWatch` only keeps a leaderless building's alarms.

**Cost.** A condition that ends during the failover shows, as unconfirmed, for 30 s, or up to an hour for `battery`. In a cluster that still has a coordinator of 0.3.0 nothing is logged, and the webhook may see these kinds clear and open again at a failover.

**Tests.** `LateMessagesTest.theAlarmOfABranchInDoubtStandsThroughAChangeOfLeader`, `aConditionThatEndsUnseenByANewLeaderIsUnconfirmedUntilThatHasHadTimeToNoticeIt`, and `AlarmLifeTest`.
