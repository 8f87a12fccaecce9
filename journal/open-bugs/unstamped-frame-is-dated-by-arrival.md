# A frame without a stamp is dated by its arrival

**How it shows.** A device that makes no offers reports an event, and the mesh holds the frame up for 10 s. The shard is told that the event has just occurred.

**Found by.** Reading, while delayed frames were being mended.

**Cause.** Only an offer carries the gateway's clock. A device makes none before it is briefed, in a crowd, or while its offers are mostly wasted. A gateway also distrusts the stamps of a device that has yet to answer it.

**Tried.** A frame with a stamp is dated by it. A standstill of the gateway or its driver is noticed without one. The device is asked before such an event is served, and refuses an expired one. What is left is a delay within the mesh, where each hop is meant to drop a frame after 250 ms.

**Next.** A stamp on every frame that has a sample. That takes a new radio protocol, and two or three bytes a report.

**Test.** `LateReportTest#aLateReportWithoutAnOfferMayBeAsOldAsItIs`.
