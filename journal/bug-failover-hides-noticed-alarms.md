# The status lacks some alarms after a change of leader

**Found by.** The author of the fix for [failover-clears-radio-alarm](bug-failover-clears-radio-alarm.md).

**Shows.** After a failover, `rouse status`, `rouse alarms` and the console lack an alarm of the kinds `protocol`, `halted`, `in-doubt`, `throttled`, `too-slow`, `crowded` and `battery` until the new leader has noticed
its condition for itself, which takes 10 s for `in-doubt`. The webhook and the MQTT bridge keep it meanwhile.

**Cause.** These conditions live in a leader's memory.

**Open.** Nothing was built. Logging the alarm, as for `radio`, is not enough: a gateway repeats the state of its radio in every heartbeat, so a new leader soon knows whether that alarm has cleared. For these kinds
it cannot tell a condition that has ended from one that it has yet to see, and would show ended ones for up to an hour.

**Test.** `LateMessagesTest.theAlarmOfABranchInDoubtStandsThroughAChangeOfLeader`, an expected failure.
