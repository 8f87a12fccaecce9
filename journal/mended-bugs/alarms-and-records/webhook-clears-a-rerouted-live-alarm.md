# A webhook took a rerouted alarm for cleared

**Found by.** An independent test of alarms, on real processes.

**Showed.** An edit gave an active alarm another route, and the first route was posted `cleared`.

**Cause.** The webhook compared lists that had already been filtered by route.

**Fix.** It sees every alarm. It calls only for those of its routes, and follows one that it has told of until that closes.

**Passed over.** A new list, `rerouted`. Receivers that do not know it would keep their incident open for ever.

**Cost.** A former route still hears when the alarm is acknowledged, returns and clears.

**Test.** `WebhookTest.anAlarmThatLeavesTheRouteIsNotClearedUntilItClosesAndCallsAgainOnlyWhenItIsBack`.
