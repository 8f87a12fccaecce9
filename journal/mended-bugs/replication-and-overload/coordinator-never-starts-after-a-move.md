# A coordinator never started again after a building of one replica had moved to it

**Found by.** An independent test of sites on real processes (coordinator-never-starts-after-a-move).

**Showed.** After an `apply` and a clean stop, each start exited with 70: "clinic needs 1 to 9 members". The disk held the building's only copy.

**Cause.** A member that is no founder was opened with the list of the *other* holders, and that list was checked as if it were a set of voters. For a sole holder it is empty.
It can also be longer than nine, when moves between groups of five follow each other. The catalog and the rebalanced buildings of a cluster with one replica took the same path.

**Fix.** `ReplicaNode.join` takes any number of holders. They only say whom an empty log waits for. Nothing on the disk was wrong, so a disk that 0.4.0 left so opens as it is.

**Cost.** None.

**Tests.** `EarlierDiskTest.aSitesOnlyCoordinatorStartsWithItsLineDownAfterABuildingHasMovedToIt` and `everyCoordinatorOfAClusterWithOneReplicaStartsAgainAfterARemoval`.
`SeededMovesTest` cuts the power at a drawn moment of each move; all of its first six seeds failed with this error before the fix.
