# A refused edit disabled a rule, and a rollback brought back an order that had been ended

**Found by.** A tester of the operator's commands.

**Showed.** An edit that swapped two rooms' names was refused for its `--base`, and yet the second room's `safety` rule was now disabled like the first's. And a rule that was
disabled, renamed and enabled was disabled again by a rollback.

**Cause.** The catalog copied orders to the new names before it looked at the base, and nothing ever ended either the copy or the original.

**Fix.** The base is looked at first. A copy now names its edit, and stands beside any other order for that name. When the edit is over the catalog tells the shards how it ended:
a refusal ends the copies, and an installation ends the orders that the old names had before it.

**Cost.** One more request to each shard that is involved. If that is lost with the catalog's leader, both orders stay until their time is up or the rule is enabled, which is the safe side for whoever works on the plant.

**Tests.** `DisabledThroughEditsTest`, from `anOrderGoesWithItsRoomInASwapOfNamesAndARefusedSwapChangesNone` on.
