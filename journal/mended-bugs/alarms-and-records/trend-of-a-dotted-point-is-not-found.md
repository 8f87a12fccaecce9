# The trend of a point with many dots is not found

**Found by.** An independent test of the records, on real processes.

**Showed.** `h/ahu.B1.AHU01.SAT.PV` had "no trend".

**Cause.** Only the last three dots or slashes were tried as the end of the device.

**Fix.** Every one is tried against the site's devices, and then up to 32 as devices that have left it.

**Tests.** `TrendStoreTest`, and `checks/bugs/run trend-of-a-dotted-point-is-not-found`.
