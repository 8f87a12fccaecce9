# Rolling only from 0.3.0

**The problem.** 0.3.0 could run beside 0.2.0. That took 41 gates on the cluster version in live code, a second way to take a backup (`BackupGate`), a leader's
memory of joins (`EarlySettlings`), and [a known issue](../../mended-bugs/upgrades/old-bugs-last-through-an-upgrade.md) that no gate could close. Each change to firing or holds had to be right in both modes.

| option | verdict |
|---|---|
| Keep the gates, and add those of version 4 | Three modes to get right. The soak runs only the newest. |
| Delete the gates, and trust the changelog | A cluster of 0.2.0 has no identity, so its messages have no seal. A new node would join it and log at version 3 in whatever it came to lead, and each old replica would stop at that entry. One restart could take a campus down. |
| Delete them, and stop any new node that hears an old one | Then one forgotten old node stops an upgraded cluster. |
| **Delete them, and count old nodes as outsiders** | Chosen. |

**How.** Any stored version below 3 reads as 3, so a leader logs at 3 or later from its first entry. Entries keep their own versions and replay by them.

- A coordinator whose heartbeat knows less than version 3 is an outsider, like one of another cluster. It counts as down, and is sent only heartbeats. A new node that they outnumber stands apart and says why.
- Heartbeats alone would leave a window before the first one is heard. So every message is now sealed, with zero if the cluster has no identity yet, and one without a seal is taken only from
  a node whose heartbeat shows 0.3.0 or later. 0.3.0 itself does not seal while it founds a cluster.
- A gateway says what it runs when it asks for a roster and in a session's first batch. One that knows less than version 3 is not heard again until it says otherwise, and has an alarm.
- A new gateway can tell an old leader only by its roster, which offers wired equipment no lease. That equipment then takes no part, since it would vote and never be written. Radio devices are served as 0.3.0 served them.
- A backup's format is the cluster's version. It was "the newest, if the image has version 3's fields", which would have made a backup from the middle of this upgrade unreadable to 0.3.0.

**Leadership.** A leader ranks its heirs by the newest cluster version that they know, and only then by the placement. 0.3.0's leaders cannot be asked to yield: they go only to the
placement's first member. Reordering the placements would work only once an upgraded node leads the catalog, and would have to be undone afterwards. Forcing elections costs a pause in each building.
Neither was built. Each old node gives up its buildings at its own restart, and an upgraded node does not hand them back.

**What stays.** The gates on `factVersion`, `GainedOwners` and the disks' marks, since old data must still open. Today's code cannot write a cluster without an identity,
so `CatalogEpochsTest` now starts from disks that 0.3.0 wrote at version 2.
