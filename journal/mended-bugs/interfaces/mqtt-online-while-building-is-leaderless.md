# The bridge was online while no building had a leader

**Found by.** An independent test of the connectors, on real processes.

**Showed.** With two of three coordinators dead, the status stayed `online` and every reading `ok`.

**Cause.** The bridge skipped a building with no leader, and was `online` whenever a coordinator answered.

**Fix.** Such a building's devices get the health `unknown`, as [a paused one's](mqtt-paused-building-stays-ok.md) do. What an earlier bridge left of them is deleted. The status is `stale` if no building has a leader.

**Cost.** As for a paused building.

**Test.** `PassingRefusalTest.theDevicesOfABuildingThatCannotBeSeenHaveAnUnknownHealthUntilItCan`.
