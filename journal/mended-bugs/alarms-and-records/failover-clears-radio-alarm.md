# Each change of leader posted the alarm of a dead radio as cleared

**Found by.** A tester of the clients and connectors, on real processes.

**Showed.** The webhook got `cleared`, and `opened` again 5 s later.

**Cause.** Eight kinds of condition live in a leader's memory, and its successor has to notice each afresh.

**Fix.** For the webhook and the bridge, `AlarmWatch` keeps such an alarm through a change of term, until the new leader shows it or has had the time to.

That left the status and the console without the alarm for 5 s, until the new leader's second look at its cells. From cluster version 3 the `radio` alarm is logged, at most once in 5 s for a cell.
A new leader shows it at once, with its first date, and clears it only once it has heard the cell's gateway or found the cell unserved. [The other kinds](failover-hides-noticed-alarms.md) are not logged.

**Cost.** A condition that ends within a failover is posted as cleared late: by 30 s, by 5 minutes if `crowded`, and by an hour if `battery`.

**Tests.** `AlarmWatchTest`, `LostRadioTest.theAlarmStandsThroughAChangeOfLeaderAndClearsUnderTheNext`.
