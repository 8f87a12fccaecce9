# An alarm that opened again escalated at once

**Found by.** An independent test of alarms, on real processes.

**Showed.** After a gateway's outage, an acknowledged `fault` opened anew and called on-call within a second.

**Cause.** There were two. `unserved` replaced its devices' alarms, so they were posted as `cleared` and lost their acknowledgements. And an escalation counted from when the cause began, not from when people could first see the alarm.

**Fix.** `HiddenConditions` keeps a condition open, as `unconfirmed`, while a dead gateway, a silent device or worse trouble hides it. Each condition and limit alarm logs when it opened, and escalates from then.

**Cost.** A cell's outage no longer empties the list of its devices' earlier alarms. It still opens no new ones.

**Test.** `SeededAlarmsTest`, and its `anAlarmThatAGatewaysOutageHeldBackGetsItsWholeTimeBeforeItEscalates`.
