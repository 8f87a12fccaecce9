# A role on one zone did not see that its building was paused

**Found by.** It was listed among the known issues of 0.4.0.

**Showed.** A token for part of a building got neither `paused` nor `halted`, nor the `unserved` that stands for its own devices' alarms.

**Cause.** An alarm was shown only if its subject or text named a zone of the scope, and these name a building or a gateway.

**Fix.** Those kinds are shown to every role in the building, with other zones' names masked. Acknowledging one still takes a role on its subject.

**Cost.** A zone also sees that another cell of its building is down, since the API does not know which cell serves it.

**Test.** `RouteScopesTest.aRoleOnOneZoneSeesTheAlarmsThatStandForItsWholeBuildingOrACell`.
