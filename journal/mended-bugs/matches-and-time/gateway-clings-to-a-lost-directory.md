# A gateway kept a directory that its cluster had lost

**Found by.** An independent try at breaking the fixes for [lone sites](../replication-and-overload/lone-site-trusts-an-old-disk.md) and [revocations](../security/revocation-gaps.md), on real processes. It was never released.

**Showed.** Every coordinator came back on an old disk, and the manual's steps were followed. The restarted gateway then ignored a new revocation. In another run it stopped an honest site when its line went down, because of a move that the cluster had lost.

**Cause.** A gateway kept its newest directory on disk, and took no lower version of the same cluster. But old disks take the catalog's versions back.

**Fix.** A coordinator that hears the catalog's leader, and no node with a newer directory, says so in its answer to a gateway. The gateway then keeps that directory, though it is older.
It ignores such word for its first 5 s, in which a deposed leader could still be heard. A site whose line is down cannot give that word, so its gateway still stops an old disk there.

**Passed over.** Raising the catalog's version above the gateway's. A stolen gateway could then use the versions up.

**Cost.** A few bytes every 2 s for each gateway. A gateway forgets the revocations that the catalog has lost, as in 0.4.0, so repeat them.

**Beside it.** A cluster that is restored on coordinators' certificates from before a renewal is refused by the gateways, which cannot tell it from a thief. Their logs say to renew the certificates.

**Tests.** `DirectoryMemoryTest`, `GatewayAsWitnessTest`, `checks/bugs/run gateway-clings-to-a-lost-directory`.
