# An undelivered command shows as the last known value

**Found by** an independent test on real processes.

**Showed.** `rouse points` gave "0 (last known)" for a drive that hung before it took the command of 0, and ran at 40 throughout.
The row did say "silent, pending".

**Cause.** The command line and the console called the command "last known" whenever the point was not observed. The API gave no reading of unheard equipment, and nothing on whether a hold had arrived.

**Fix.** A point has `last_read` while its wired equipment is unheard, and shows "40 (last known), but commanded 0". An unheard output with no reading shows "commanded, not confirmed" while its device has any pending part. A hold has `pending`, and is listed as "not confirmed".

**Cost.** Two new fields in the API, and in the Java client's `Hold` and `PointState`.

**Test.** `checks/bugs/run last-known-shows-an-undelivered-command`, and `ModbusLimitsTest.aHoldThatNeverArrivedIsMarkedAndTheLastReadingIsGiven`.
