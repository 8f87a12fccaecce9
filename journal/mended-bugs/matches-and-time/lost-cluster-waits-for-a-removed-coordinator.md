# A lost cluster waits for a coordinator that was removed

**Found by** an independent test of the operator's tools, on real processes.

**Showed.** Coordinator-4 has replaced coordinator-3, and the cluster is lost. Empty coordinators 1, 2 and 4 never founded a cluster, so `restore` got no answer.

**Cause.** The numbers from one founded the catalog whatever the cluster file listed, so that nodes with different files could not found two.

**Fix.** The lowest numbers in the file are the founders. Each says in its heartbeats whom it counts on, and none stands or votes while
another founder differs. An option that names the founders was passed over: the file already declares who exists.

**Cost.** Empty nodes whose files all leave out every living coordinator now found a second cluster, as coordinator-1 to -3 always could.
Its identity differs, so the two count each other as down. [That was mended](../replication-and-overload/differing-files-found-a-second-cluster.md).

**Test.** The case of this name, `FoundersTest` and `FirstStartTest`.
