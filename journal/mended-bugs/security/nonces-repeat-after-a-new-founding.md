# A new cluster on old credentials could repeat downlink nonces

**Found by.** A reading of the security page, which admitted it.

**Cause.** A downlink's nonce is the cell's epoch and a counter that began at 1. A cell's first epoch is [the date](fresh-cluster-repeats-nonces.md), so a cluster that was founded on a slow clock, or a log that went back
to an old disk, could issue an epoch again. Uplinks were safe already: each join counts from a random place, and the tag is part of the nonce.

**Fix.** Each boot of a gateway counts from a random place among 2^47. Two boots with one epoch and a million frames each then meet with a chance of 2^-26. The counter was 6 bytes already, so this costs no airtime, and firmware of
protocol 3 gains it too. A gateway also [remembers its highest epoch](../backups-and-recovery/backup-from-the-future.md), so an epoch comes again only if its disk is lost as well.

| passed over | why |
|---|---|
| Keys that follow from the cluster's identity | Every device would need new keys, and the new cluster could not hear that old devices are ahead of it. |
| A random epoch | Devices need their order. |
| The tag in the nonce, as for uplinks | The nonce has no room for it beside the epoch and the counter, and protocol 3 would not have it. |

**Recorded commands.** Such a cluster also numbered parts from 1 again, and a device forgot its epoch at a restart. So a recorded prepare and commit of the old cluster moved a device that had joined the new one. Either of two mends ends that.

- A device starts from the epoch of its welcome or latest groups, which its flash had already. This needs no gateway's disk, but the new epoch must be the higher.
- A gateway that remembers an epoch, in a cell that the log has never served, shows that a cluster was lost. The log notes that (`Served.inherited_in`, version 5), and each device that joins gets the part numbers and the incarnation of that date. This also protects older firmware.

Refusing to found a cluster on used credentials was passed over. A restore starts with such a founding, and a copied folder cannot know that it was used.
Beginning a new epoch unasked would move the devices that kept their flash, which now halt the building.

**Cost.** Such a cell's part numbers are longer on the air, as after a restore. A device that is ahead of its cluster's epoch was no longer brought back by a power cut, which was [a new bug](../matches-and-time/later-epoch-locks-a-device-out.md).

**Not covered.** The gateway's disk is lost too, and either the firmware is 0.4.0 or older or the clock is behind the old epoch. The second mend also leaves out a shared cell's devices in a building that does not keep the cell. Only new credentials help there, and nothing enforces them.

**Tests.** `JoinHandshakeTest.twoBootsThatAreGivenOneEpochShareNoNonce`, `LostLogTest`, `CommitTest.aRecordingOfALostClusterMovesNoDeviceThatHasJoinedTheNextAndRestarted`.
