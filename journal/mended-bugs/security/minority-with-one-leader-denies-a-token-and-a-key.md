# A minority that led a building denied a new token and building

**Found by.** The tester of the fix for [returning-coordinator-answers-from-old-directory](../replication-and-overload/returning-coordinator-answers-from-old-directory.md), on real processes.

**Showed.** Two of five coordinators were cut off together, with the majority of some building's three replicas. They answered 401 to a token, and 404 for a building, that the other three had made meanwhile.

**Cause.** Any leader within earshot counted as being in touch. Only the catalog makes tokens and buildings.

**Fix.** A node denies either only while it hears a majority or the catalog's leader.

**Cost.** In such a minority a wrong or revoked token gets 503, not 401. It is refused all the same.

**Test.** `ReturningNodeTest.aMinorityThatLeadsABuildingDeniesNoBuildingOrToken`.
