# A rollback ended an order that a device is out of service

**Found by** a trial of 0.5.0 on real processes.

**Showed.** An edit dropped a fan by a slip and was rolled back. A rule then started it while somebody was changing its belt.

**Cause.** The order was forgotten with the device, with no record.

**Fix.** A removed unit keeps its order, which ends on time and in the audit. `apply` refuses to move such a unit to another building.

**Cost.** None.

**Tests.** `RestoredDevicesTest#aUnitThatABackupsSiteLacksComesBackLatchedAndOutOfService`, `OwedThroughEditsTest#aRemovedUnitComesBackLatchedAndOutOfService`, `#theOrderOfARemovedUnitEndsOnTime`, `#aUnitThatIsOutOfServiceDoesNotMoveToAnotherBuilding`.
