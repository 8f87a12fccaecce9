# A BACnet write can commit after an edit has closed its point

**Found by.** A review of the BACnet server, by reading.

**Showed.** In a directed test, a write that waited behind another ran after its point had been closed.

**Cause.** A write was admitted by the site at its arrival, and sent if the site at its turn was in force.

**Fix.** A write that is queued when the site changes is answered `device-busy`.

**Still open.** A write that has been sent when the edit is applied can commit, within its deadline. The coordinators would have to check the site's version at the commit, and a transaction carries none. The open case of this name in `checks/bugs` shows it.

**Test.** `SiteDeviceServerTest.aQueuedWriteDoesNotRunAfterAnEditHasClosedItsPoint`.
