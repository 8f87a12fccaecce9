# MQTT's list dropped the alarms of a building that had no leader

**Found by.** A tester of the clients and connectors, on real processes.

**Showed.** An unacknowledged gas leak left `rouse/alarms` when its building lost its majority.

**Cause.** Only the webhook kept such alarms.

**Fix.** That has moved to `AlarmWatch`, which both use.

**Cost.** None.

**Test.** `AlarmWatchTest.aConditionThatANewLeaderHasYetToNoticeStandsUntilThatLeaderEndsIt`, which took the check over from `WebhookTest`.
