# Rounds in a deep cell slowed each other

**Found by.** Rough seed 8820006, when timing moved. A cell is six hops deep, and three pairs in ten are hidden. A room waited 12.7 s, against a bound of 10. Four of the recipe's 12 seeds were late.

**Cause.** A room's round takes about half a second alone. The shard let two begin, which then took over 2 s. It took such a round to be waiting for something other than the channel, and began another. Soon each took 3 s.

**Fix.** Where frames collide, a round of under 16 devices that needs half of the room goes alone, and keeps its turn until it ends.

| the recipe's first 8 seeds | late | longest wait, s |
|---|---|---|
| before | 4 | 14.1 |
| The queue goes by when the sample was taken, not kept. The next three have it too. | 3 | 20.8 |
| A turn lasts until its round ends | 1 | 10.6 |
| Half the room | 1 | 11.0 |
| Both | 0 | 6.7 |
| As built, on the first 4 | 0 | 9.2 |

Half the room for every round was not kept. It would also hold back near rooms, and make all wait for a wide round.

**Cost.** A round whose device has just died keeps its cell's others waiting until the device counts as silent, or the deadline has passed. `safety` never waits.

**Test.** `CrowdedCellTest.whereFramesCollideARoundOfSeveralFarDevicesGoesAloneHoweverLongItTakes`, and the seed in `WideRulesTest`.
