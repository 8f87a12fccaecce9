# A blackout started a brief hold on wired equipment again

**Found by.** A trial of timed holds through power cuts, on real processes.

**Showed.** A Modbus pump was held on for 30 s. Three seconds in, the drive, its gateway and the coordinator lost power for 70 s. The pump was then started again, and ran for 26 s, with no alarm.

**Cause.** A gateway that starts goes on with a brief hold for what the roster says is left. The shard counts that on its steady clock, which stands still while all coordinators are down.

**Fix.** An outage marks every brief hold (`Holding.crossed_outage`), and the roster lists those as in doubt. A gateway that starts ends such a hold if its equipment has lost the command, as a radio device's boot does. One that kept running has timed them itself, and goes on. The date is not used, so a wrong clock changes nothing.

**Cost.** One stored field, from cluster version 7 on. Equipment that kept its power keeps the hold for what the roster says is left, so the outage extends it.

**A wrong first version** ended every hold in doubt. `soak --wired` 238 and 272 failed `only-committed`: the coordinator and the gateway had restarted, the drive had not, and its hold ended early.

**Test.** `WiredBlackoutTest.aBriefHoldIsNotStartedAgainAfterEverythingHasLostPower`, which failed before.

**The same kind, on the radio.** A hold of 90 s lasted 118 s after an outage of 28 s and then a wipe, since the snapshot went by the steady clock. The gateway now notes when each long hold that it saw applied must end, and says so with a join. The shard dates a hold by that if it has crossed an outage. The earlier idea, to ask a gateway for the outage's length, needed that shared out among holds and elections; a time for each hold does not. A gateway that restarted too knows nothing, and the hold is then extended, as the manual says. So it is when wired equipment joins again after an outage. The test is `HoldThroughPowerCutTest.aLongHoldEndsOnTimeAfterAWipeThatFollowsAnOutage`.
