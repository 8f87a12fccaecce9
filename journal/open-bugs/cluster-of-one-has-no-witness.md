# A cluster of one coordinator has no witness

**Found** in a second reading of [only-replica-goes-back-unnoticed](../mended-bugs/backups-and-recovery/only-replica-goes-back-unnoticed.md). The promises leave this case out, but it need not be so.

**Shows.** A tuple is committed, and the coordinator is put back to an earlier disk, with its gateway up. It serves without that tuple.

**Cause.** Gateways keep marks only of buildings at a site, and there is no other coordinator.

**A fix is possible, and has not been tried.** `GatewayService` would name such a node as a lone host, `HostedGroups.hasWitnesses` would hold for it, and `GroupOutlook` would wait for a gateway. Each start would wait up to 3 s for one, and each turn's commits would cost a message. The catalog would still have no witness.

**Test.** `LaterWorkTest#aGatewaySpeaksAgainstTheOldDiskOfAClusterOfOne`, expected to fail.
