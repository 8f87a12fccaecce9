# A zone's route got an all-clear when its gateway died

**Found by.** An independent test of 0.4.0, on real processes.

**Showed.** The pharmacy's webhook was posted its fridge's `fault` as `cleared`. `unserved` went only to the route of the gateway's name.

**Cause.** The cell's alarm replaced its devices' alarms, and was routed by its own subject alone.

**Fix.** [The device's alarm stays](reopened-alarm-escalates-at-once.md). An alarm about a whole cell or building also goes to the routes of its devices' `silent`, `fault` and limit alarms.

**Passed over.** Sending them to every route, like `leaderless`. One gateway would page the whole campus.

**Cost.** The API and the Java client's alarm records have a new field, `also_routes`. Zones' pagers now ring for a pause.

**Test.** `AlarmCauseTest.aCellsAlarmAlsoGoesToTheRoutesOfTheAlarmsThatItStandsFor`.
