# An escalation's route was told that a recurring alarm had cleared

**Found by.** An independent test of alarms, on real processes.

**Showed.** An escalated and acknowledged alarm was raised again, and on-call was posted `cleared`.

**Cause.** The new cause took the escalation off, so the alarm left that route's list.

**Fix.** That of [the rerouted alarm](webhook-clears-a-rerouted-live-alarm.md).

**Cost.** None.

**Test.** `WebhookTest.anAlarmThatLeavesTheRouteIsNotClearedUntilItClosesAndCallsAgainOnlyWhenItIsBack`.
