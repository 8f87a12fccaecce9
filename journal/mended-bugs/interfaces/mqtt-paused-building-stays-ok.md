# A paused building's readings stayed ok on the broker

**Found by.** An independent test of the connectors, on real processes.

**Showed.** A detector that had seen smoke for 25 s was `ok` with no smoke.

**Cause.** A paused building answers with what it last knew, and the bridge passed that on.

**Fix.** After five looks at a paused or halted building, its devices are published with the health `unknown`. A new field was passed over, since subscribers that test `health` would not see it.

**Cost.** Each device of the building is published once as that begins, and once as it ends.

**Test.** `PassingRefusalTest.theDevicesOfABuildingThatCannotBeSeenHaveAnUnknownHealthUntilItCan`.
