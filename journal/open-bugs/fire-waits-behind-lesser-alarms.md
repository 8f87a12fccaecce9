# The webhook posted a fire behind lesser alarms

**Found** in a trial of 0.5.0 on real processes.

**Shows.** After 3,000 `low` alarms, a `critical` one reached a pager that takes 2 s a post after 59 s.

**Cause,** by reading. `Webhook.news` takes the first 100 alarms in the order of the status.

**Test.** `WebhookTest#theMostUrgentAlarmIsInTheFirstPost`, expected to fail.
