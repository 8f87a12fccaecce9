# A restore that could never succeed overwrote the bags first

**Found by.** An independent test of backups and restores.

**Showed.** A new cluster got its site by `apply`, and so other radio addresses than the backup's. The restore overwrote the store bags and was then refused. The building stayed paused, and neither `resume` nor another restore ended that.

**Cause.** Only the shard compared the addresses, at the restore's last step.

**Fix.** The catalog makes the same comparison whenever it compiles a site with a backup's units, and so in the check before the pause. Taking the backup's addresses was passed over, since units may have joined under the cluster's own.

**Cost.** None. A building that 0.4.0 has left in this state still needs a backup of its own cluster, or an empty one.

**Tests.** `RefusedRestoreTest`.
