# A probe that breaks in another building ends a rule's alarm

**Found by.** Reading, while [the same was mended within a building](alarm-closes-when-its-rule-names-another-room.md).

**Shows.** A rule's alarm rests on another building's sensor, which then gives no value. The alarm turns `returned`, or closes if it was acknowledged. The sensor's own building raises `fault`.

**Cause.** The copy of a followed bag does not say why a tuple went, nor whether it was a sensor's. Taking every missing tuple for unknown would keep an event's alarm open for ever.

**Fix.** The plan names the other buildings' sensors and aggregates on which its alarms rest. Such a sensor with no tuple is unknown, and so is an aggregate that counts fewer devices than it did in the match.

**Cost.** `BuildingPlan.far_readings`, in cluster version 5. It takes an `apply` after the upgrade.

**Test.** `SeededAlarmsTest.aRulesAlarmOutlastsABrokenProbeInAnotherBuilding`.
