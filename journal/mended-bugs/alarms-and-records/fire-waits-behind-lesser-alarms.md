# The webhook posted a fire behind lesser alarms

**Found** in a trial of 0.5.0 on real processes.

**Showed.** After 3,000 `low` alarms, a `critical` one reached a pager that takes 2 s a post after 59 s.

**Cause.** `Webhook.news` takes the first 100 alarms in the order of the status.

**Fix.** It chooses the most urgent, in the order of `rouse alarms`. That puts `cluster-down` early too.

**Cost.** A sort of the untold alarms for each post. In a flood, the older of two equally severe alarms is posted later.

**Test.** `WebhookTest#theMostUrgentAlarmIsInTheFirstPost`.
