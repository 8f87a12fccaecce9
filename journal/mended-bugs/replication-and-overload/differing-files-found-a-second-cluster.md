# Differing cluster files founded a second cluster

**Showed.** Coordinators 2, 3 and 4 held a cluster. With 3 and 4 down, 2 was emptied and started with 1 and 5, on a file that listed only
these. They founded an empty cluster. Release 0.4.1 would have waited for coordinator-3.

**Cause.** [An earlier fix](../matches-and-time/lost-cluster-waits-for-a-removed-coordinator.md) took a number that the file lacks for a coordinator that is gone. That was a
guess. The empty nodes of a lost cluster, and empty nodes with a wrong file, see just the same.

**Fix.** The numbers from one count as witnesses again, listed or not, so nodes found by themselves only where those of 0.4.1 did. Otherwise they say which
numbers are missing, and wait for an operator's word: `rouse member found`, which `rouse restore` also gives. The word goes to one node, reaches the others
in its heartbeats, and ends when it stops. It sets aside only the unlisted.

**Passed over.** Waiting at any gap in the numbers: 0.4.1 tells operators to take missing nodes out of the file. A row that says `removed`: it would have
to be written in the middle of a disaster, when `restore` already says as much.

**Limit.** Empty coordinators 1 to 3 whose file lists only themselves see just what a first start sees, as in every release.

**Tests.** `FirstStartTest`, and the case lost-cluster-waits-for-a-removed-coordinator, which now demands the wait and then restores a backup.
