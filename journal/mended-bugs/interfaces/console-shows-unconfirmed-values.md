# console-shows-unconfirmed-values

**Showed.** Devices listed an undelivered command under "Stands at". A timed hold that ended during an outage showed its base value as "last known", though the last that was known was the held one.

**Cause.** Devices had none of the marks of Points, and Points marked a pending command only on an unhealthy device. A hold left the rows when its time was up, whatever had been heard.

**Fix.** Both pages use one function, `doubt`, and `rouse points` has the same words. The leader lists the holds whose end nothing confirms (`HoldRows.endedUnseen`).
A device does not report a brief hold's end, so that is trusted while the device is observed. Marking it until the next heartbeat would put every door strike in doubt.

**Limit.** Pending commands are counted for a device, so one marks all of its outputs.

**Test.** Two in `checks/demo/test_console_seen.py`, and `SiteListsTest`.
