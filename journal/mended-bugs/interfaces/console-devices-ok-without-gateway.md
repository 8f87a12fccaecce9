# Devices were listed as `ok` while Health counted them unreachable

**How it showed.** After a gateway was killed, the link "20 unreachable" led to an empty list for up to 20 s.

**Cause.** The count looked at the cell's session, and the list at the bag `health`, which waits so that rules do not fire on a short gap.

**Fix.** Both go by `HealthFacts.toAPerson`.

**Test.** `InspectionTest.theDevicesThatTheStatusCountsAsUnreachableAreListedSo`.

**Cost.** None.
