# The reason for an order out of service was not masked

**Found** in a trial of 0.5.0 on real processes.

**Showed.** `/v1/devices` showed a scoped viewer the paths of other zones in that reason.

**Cause.** `RowNames.shown` masks a device's cell and holds, but not `out_of_service`.

**Fix.** It masks that field too.

**Cost.** None.

**Test.** `RouteScopesTest#theReasonForAnOrderOutOfServiceNamesNoZoneOutsideItsReadersScope`.
