# A write that the BACnet server had given up undid a later one

**Found by.** An independent test of the connectors, on real processes.

**Showed.** The line to the cluster stalled under a write of 80. When it returned, a write of 0 was acknowledged. Then the stalled connection delivered, and the fan started.

**Cause.** The server went on to a device's next write while the key of the first was unsettled.

**Fix.** A device takes no other write until that key is settled. The server sends a mere `rd` under it, so that a late copy is a conflict. If the write has come first, the server waits for its outcome. The write's file is kept until then, and a restarted server settles all that it finds.

A first try closed the point for the write's deadline and 10 s more, but nothing bounds how long a connection stalls. Sending the write itself again until it is answered could start a fan hours after anybody wanted that.

**Cost.** A front end that repeats such a write may get `operational-problem`, and has to write again. Settling asks the device for one vote.

**Test.** `SiteDeviceServerTest.noWriteFollowsOneThatMayStillCommit` and `BacnetExporterTest.aWriteIsSettledBySpendingItsKeyAndIsSentAgainOnlyIfItHasArrived`.
