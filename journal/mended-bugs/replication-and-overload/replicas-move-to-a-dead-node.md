# `member add` and `apply` moved replicas to a dead coordinator

**Found by.** A tester of the operator's tools, by reading. A test then showed it.

**Showed.** Two of five coordinators were dead and held nothing. `member add` of a sixth gave them replicas too. No working member is given up for one that does not work, so nothing was lost, but such a move cannot end.

**Cause.** Both commands evened out the replicas as if every node were up.

**Fix.** A replica is moved only to a node that is up, or to the one that is being added. The founders of a new building are chosen as before.

**Cost.** A node that is down at an `apply` or `member add` gets its share only at the next.

**Test.** `CatalogEpochsTest.noReplicaIsMovedToADeadCoordinator`.
