# A repaired device comes back with an old hold

**Found by** a trial of daily use on 0.4.1: returned-device-keeps-an-old-hold.

**Showed.** A damper died under a smoke hold, and was taken out of service with `--abandon-holds`. The floor was reset. Back in service, the damper stayed shut, and its alarm `orphan` closed.

**Cause.** A hold was an orphan only while the plan had no claim for it. The claim came back with the device, though its owner had long since released everything else.

**Fix.** The edit that brings such a claim back marks the hold as abandoned, from cluster version 6. The mark is on the hold's op, so snapshots, joins and backups keep it. The alarm stays open for as long as the hold.

| When the claim returns | The hold |
|---|---|
| The owner holds nothing else in the building, and it stayed in the site or the device was out of service. | The shard releases it, as it does a timed hold, through the interlocks. |
| The owner still holds others. | Stays, with its alarm. The floor is still shut down, and its reset will now reach this device. |
| The whole rule was removed and put back. | Stays, with its alarm. Nothing shows that the fire is over. |

**Passed over.** Ending the hold at `--abandon-holds`. The device may be alive, and its damper would open in a fire.

**Tests.** `ReturnedDeviceTest`.
