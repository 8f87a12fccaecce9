# A lost cluster waits for a coordinator that was removed

**Found by** an independent test of the operator's tools, on real processes. The bug is open.

**Shows.** Coordinator-4 has replaced coordinator-3, and the cluster is lost. Empty coordinators 1, 2 and 4 never found a cluster, so `restore` gets no answer.

**Cause.** The lowest numbers found the catalog whatever the cluster file lists, so that nodes with different files cannot found two.

**Fix.** None yet. Start a coordinator-3 too, and remove it after the restore. The log and the manual now say that it is needed.

**Test.** The case of this name is expected to fail.
