# A site's only coordinator ran a building that had moved away

**Found by.** An independent try at breaking [the fix for old disks](old-disk-at-a-site-undoes-commits.md), on real processes.

**Showed.** A clinic's building moved to a data centre, where its only token was taken. The clinic's coordinator then started on an earlier disk with its line down, and gave the token out again.

**Cause.** It asked only other coordinators. That fix held that nobody else could know, but the building's gateway did.

**Fix.** A gateway keeps its newest directory on disk, and the last eight coordinators that held one of its buildings alone at a site. Twice a second it tells each of those that has lost a building who has it now.
A lone voter does not lead against the word of its building's gateway, if that has a newer directory of the same cluster. One that hears it late resigns. Word from the catalog's leader, or a forced recovery, overrides it.

| passed over | why |
|---|---|
| Comparing terms | A gateway's highest term may be of a lost cluster, and would then keep an honest clinic from starting. |
| Waiting for every gateway | A clinic with a dead gateway would not start while its line is down. |
| Asking the devices | They know part numbers, and nothing of a store bag's commits. |

**With no gateway that knows of the move,** 0.4.1 served after 4.5 s. [It now waits for a witness](../backups-and-recovery/lone-old-disk-serves-a-moved-building.md).

**Cost.** One small file at each gateway, written when the directory changes. After a building has left a lone site, two messages a second from each of its gateways.

**The wait was 3 s at first.** On an overloaded machine the case once took the token twice, 0.6 s before the gateway was heard. A wait of 8 s broke the 5 s in which a coordinator must be back, so a gateway that takes over 4.5 s still comes too late.

**Tests.** `GatewayAsWitnessTest`, `DirectoryMemoryTest`, `checks/bugs/run lone-site-trusts-an-old-disk`.
