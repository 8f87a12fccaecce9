# An old disk served its other building

**Found** by a trial of 0.5.0 on real processes.

**Showed.** The ward's gateway said that the disk was an old copy, and the same gateway's word let the lab serve from it. The lab's token was taken twice.

**Cause.** A gateway vouched for the whole disk, but was a witness only of its own buildings. An accusation stopped one building.

**Fix.** An accusation holds for every building of which the disk is the only voter, each until its own new epoch. So does a gateway's word of a finished move. A gateway that can vouch for the disk now keeps the marks of all its buildings. See [the design](../../decisions/replication/what-a-witness-said.md).

**Cost.** A building that lost nothing needs a `vouch` too, since nobody can tell. A stolen gateway can stop each lone building of its coordinator, where it could stop only its own. Its reminders grow by a mark for each building.

**Tests.** `AccusedDiskTest#lostCommitsOfOneBuildingStopTheOther`, `#aGatewayThatCanVouchForAnotherBuildingIsItsWitnessToo` and `#aMoveOfOneBuildingThatTheDiskMissedStopsTheOther`.
