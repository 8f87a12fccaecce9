# Some bugs of 0.2.0 last until the upgrade is finished (open)

**Found by.** The seeded simulation, held at cluster version 2, and the independent check.

**Showed.** While one coordinator runs 0.2.0, or may go back to it, the log must mean to every replica what it means to 0.2.0.

**Mended.** All that a leader of this release can do within those terms, of what was seen:

- [A wrong date ends no hold](bug-hold-ends-early-in-an-upgrade.md).
- A wiped device's part stays `pending` until the device is heard after its snapshot. The entry that logs the join settles it, so the leader remembers it (`EarlySettlings`).
- A snapshot keeps a gap in a sensor's readings that has yet to be fed to another building, so replicas of this release no longer differ in that flag. 0.2.0 passes over the new field.

**What no fix can reach.** A leader on 0.2.0 runs the old code, and any replica may come to lead. It ends holds by its date, calls a wiped device's part applied, forgets that gap at a snapshot, and takes another cluster's disk for its own.

**What is left under a leader of this release.** The next leader does not inherit `EarlySettlings`, and version 2 has no `dropped`. The other fixes that [wait for version 3](../docs/upgrading.md#from-020)
change what an entry does, and a replica on 0.2.0 would not follow. No attempt was made to rebuild each of them from facts of version 2. All end when the last coordinator is upgraded.

**Tests.** `MidUpgradeTest` and `FeedCursorTest`. `MidUpgradeTest.andUnderTheNextLeader` is an expected failure.
