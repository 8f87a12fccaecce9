# A unit that moves to another building in two edits returns to service

**Found** by reading.

**Shows.** A fan that is out of service is removed, and its unit is then added to another building. It is in service there. After a removal with `--abandon-holds` its latch is lost too.

**Cause,** by reading. The former building keeps the order and the latches of a removed unit, and the second edit does not ask it.

**Test.** `OwedThroughEditsTest#aUnitThatMovesToAnotherBuildingInTwoEditsStaysOutOfService`, expected to fail.
