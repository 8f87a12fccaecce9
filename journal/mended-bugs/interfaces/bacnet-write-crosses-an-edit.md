# A BACnet write can commit after an edit has closed its point

**Found by.** A review of the BACnet server, by reading.

**Showed.** In a directed test, a write that waited behind another ran after its point had been closed.

**Cause.** A write was admitted by the site at its arrival, and sent if the site at its turn was in force.

**Fix.** A write that is queued when the site changes is answered `device-busy`.

**The rest of the fix.** A write that had been sent could still commit. The shard now checks at the commit that its point is open; see [the design](../../decisions/wired-equipment/bacnet-writes-are-judged-at-their-commit.md).

**Test.** `SiteDeviceServerTest.aQueuedWriteDoesNotRunAfterAnEditHasClosedItsPoint`, `BacnetWritesTest`, and the case of this name in `checks/bugs`.
