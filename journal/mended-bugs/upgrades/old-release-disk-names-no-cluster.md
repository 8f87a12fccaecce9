# Any upgraded cluster took a disk from before the upgrade for its own

**Found by.** The review of the fix for [old-member-wrecks-restored-cluster](../backups-and-recovery/old-member-wrecks-restored-cluster.md).

**Showed.** Two clusters were founded under 0.2.0 with the same credentials, as by a restore. The second was upgraded, and a node that came with the
first one's disk did not stand apart.

**Cause.** 0.1.0 and 0.2.0 wrote no identity, and two foundings can agree in every term, index and directory.

**Rejected.** Taking every such disk for foreign: a power cut during the upgrade would then shut out the cluster's own members.

**Fix.** The version rises only when every coordinator runs this release, so each can first put a mark on its disk (`DiskMark`). The upgrade lists them. A disk with
the catalog takes the microsecond at which its site was applied, and the upgrade lists those of all kept sites, so a copy made under 0.2.0 is known too.
Messages pass only between nodes that have the same identity. A node of 0.2.0 on an unknown disk is not sent the directory, since it would store it and pass for a member later.

**Cost.** Messages between two coordinators are lost from when one has the new directory until the other has. A copy of the cluster's own disk that 0.3.0 never ran on
stands apart if it has no catalog, or a site that is no longer kept. The directory and each heartbeat grow by 8 bytes a mark.

**Not covered.** Before the version has risen, as in 0.2.0. See [old-bugs-last-through-an-upgrade](old-bugs-last-through-an-upgrade.md).

**Tests.** The cases on upgrades in `CatalogEpochsTest`.
