# A new building was placed on two dead coordinators

**Found by.** A tester of the operator's tools, on real processes.

**Showed.** Of five coordinators, the two that held nothing were dead. A new building got both, never had a leader, and blocked every `apply` and their removal.

**Cause.** A site's shards were placed as if every node were up. The fix for [shard-never-founded](shard-never-founded.md) covered only a bare majority of living founders.

**Fix.** If that placement would leave a new shard without a majority, the shards are placed on the living. Always doing so was rejected: a node that is merely slow to start would hold nothing until the next site.

**Cost.** Those nodes hold less than their share until the next site or change of members.

**Test.** `CatalogEpochsTest.buildingsThatAreAddedWhileTheIdleCoordinatorsAreDeadBeginOnTheLiving`.
