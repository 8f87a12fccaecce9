# A device with a lost cluster's later epoch stayed deaf for good

**Found by.** An independent reading of [the fix for recorded commands](../security/nonces-repeat-after-a-new-founding.md). It was never released.

**Showed.** A cluster's clocks were 40 days ahead. It was lost with its gateways' disks, and restored on right clocks. Devices dropped every frame, and a power cycle no longer helped, though the manual said so.

**Cause.** That fix made a device start from the epoch in its flash. Nothing told the cluster of that epoch.

**Fix.** A device answers an authentic frame of an earlier epoch with its own, in the new item `ahead`. The gateway treats that as it does [the epochs on its own disk](../backups-and-recovery/backup-from-the-future.md), so the shard passes it.
The device still obeys nothing in the frame. It waits until it has taken no frame for 5 s, so that the last frames of a replaced gateway cost nothing.

| passed over | why |
|---|---|
| Undoing the earlier fix | A recording would again move a restarted device. |
| Reading the epoch from the device's incarnation | That is good to an hour, and says nothing in a cluster that never began a new epoch. |
| A challenge, after which the device takes the lower epoch | Recordings of the higher one would pass again. |

**Cost.** Two short frames from each such device. A recording can draw those every 5 s, within the device's battery account. A gateway of 0.4.0 drops them as malformed.
A stolen device can raise its cell's epoch once for each boot of the gateway, to at most ten years ahead.

**Tests.** `BackupContentsTest.devicesThatRestartWithALostClustersLaterEpochInFlashAreServedAgain`, and the one before it.
