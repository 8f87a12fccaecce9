# A ward got an all-clear when its gateway died

**Found by.** An independent test of 0.4.0, on real processes.

**Showed.** A webhook with a token for one zone was posted its fridge's `fault` as `cleared`, and nothing in its place.

**Cause.** `unserved` replaced the device's alarm, and the scope hid `unserved`.

**Fix.** [The device's alarm stays](reopened-alarm-escalates-at-once.md), and [the zone sees `unserved`](scope-hides-paused-alarm.md).

**Cost.** Those of the two fixes.

**Test.** `SeededAlarmsTest`, and `RouteScopesTest.aRoleOnOneZoneSeesTheAlarmsThatStandForItsWholeBuildingOrACell`.
