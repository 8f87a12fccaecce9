# A new cluster on old credentials could repeat downlink nonces

**Found by.** A reading of the security page, which admitted it.

**Cause.** A downlink's nonce is the cell's epoch and a counter that began at 1. A cell's first epoch is [the date](bug-fresh-cluster-repeats-nonces.md), so a cluster that was founded on a slow clock, or a log that went back
to an old disk, could issue an epoch again. Uplinks were safe already: each join counts from a random place, and the tag is part of the nonce.

**Fix.** Each boot of a gateway counts from a random place among 2^47. Two boots with one epoch and a million frames each then meet with a chance of 2^-26. The counter was 6 bytes already, so this costs no airtime, and firmware of
protocol 3 gains it too. A gateway also [remembers its highest epoch](bug-backup-from-the-future.md), so an epoch comes again only if its disk is lost as well.

| passed over | why |
|---|---|
| Keys that follow from the cluster's identity | Every device would need new keys, and the new cluster could not hear that old devices are ahead of it. |
| A random epoch | Devices need their order. |
| The tag in the nonce, as for uplinks | The nonce has no room for it beside the epoch and the counter, and protocol 3 would not have it. |

**Not covered.** Such a cluster numbers parts from 1 again, so a recorded prepare and commit of the old one can still move a device that has just restarted. A new epoch or new credentials ends that.

**Tests.** `JoinHandshakeTest.twoBootsThatAreGivenOneEpochShareNoNonce`, `LostLogTest`.
