# Two coordinators that were removed together never learnt it

**Found by.** The tester of the fix for [removed-node-is-never-told](removed-node-is-never-told.md), on real processes.

**Showed.** Each listed the other as leaving, and the healthy ones as down.

**Cause.** A node took itself for removed only when it heard nobody, and the two heard each other.

**Fix.** Nodes that have left too do not count.

**Cost.** None.

**Test.** `RemovalTest.twoCoordinatorsThatAreRemovedTogetherBothLearnOfIt`.
