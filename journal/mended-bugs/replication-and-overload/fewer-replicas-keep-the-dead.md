# Fewer replicas kept a dead node

**Showed.** `member replicas 3` dropped live members, and ran on two of three.

**Cause.** The balancer did not know who was up. Telling it was not enough: a node that has just died still counts as up, and the change then never finished.

**Fix.** The dead are dropped first, no working member is given up for one that does not work, and a shrinking group swaps a dead choice for a live holder.

**Cost.** None known.

**Tests.** `CatalogEpochsTest`.

**A second look.** Two replicas that moved at once to coordinators just added looked like such a change: two holders too many, and a wanted node that was not up yet.
The moves were undone for good, and `ClusterTest.everyFounderCanBeReplacedWithNothingLost` failed. Only a node that the catalog's leader has heard
since it started now counts as dead. If that leader has restarted since the death, the dead node has to be started or removed.
