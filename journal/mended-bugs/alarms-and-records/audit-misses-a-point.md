# The audit finds nothing for a point

**Found by** a trial of the console: audit-misses-a-point.

**Showed.** A search for `b01/c01/lab-2/fan.speed`, as the console writes a point, found none of the fan's records.

**Fix.** The audit and the history take `DEVICE.POINT`. It finds the transactions with a line on that point. An abort, an alarm or an order names only the device, so those are found too.

**Test.** `AuditSearchTest`.
