# Each change of leader posted the alarm of a dead radio as cleared

**Found by.** A tester of the clients and connectors, on real processes.

**Showed.** The webhook got `cleared`, and `opened` again 5 s later.

**Cause.** Eight kinds of condition live in a leader's memory, and its successor has to notice each afresh.

**Fix.** For the webhook and the bridge, `AlarmWatch` keeps such an alarm through a change of term, until the new leader shows it or has had the time to.

**Not taken.** Logging the conditions would mend the status too, for a new fact and a gateway that can make the log grow. The status and the console show what the present leader has noticed.

**Cost.** A condition that ends within a failover is posted as cleared late: by 30 s, by 5 minutes if `crowded`, and by an hour if `battery`.

**Test.** `AlarmWatchTest`.
