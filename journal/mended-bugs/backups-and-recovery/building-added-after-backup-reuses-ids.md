# A building that was added after the backup gave its ids out twice

**Found by.** A tester of the operator's tools, on real processes.

**Showed.** A lost cluster was restored and the newest site applied. Its newest building began again at `g.1.1`. A reader of the stream got neither its new outcomes nor `missed`.

**Cause.** Only the backup's buildings began a new epoch.

**Fix.** The directory notes that a restore founded the cluster. In such a cluster each new shard begins an epoch, by the date, before it installs its first site.
Doing so in every cluster was rejected, as it would lengthen everybody's ids for nothing.

**Cost.** One logged field of cluster version 3. In such a cluster, a reader that follows a new building from its start gets one `missed` event, as at any new epoch.

**Test.** `LaterBuildingTest`.
