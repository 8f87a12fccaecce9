# A long hold that had run out started a wired pump again

**Found by.** A trial of timed holds through power cuts, on real processes.

**Showed.** A Modbus pump was held on for 65 s. Its drive and gateway lost power until 20 s after the end. The gateway then wrote the expired 80 to the stopped pump, and 0 a moment later.

**Cause.** The gateway went on from the last note in its journal, which lacks the time that it was off. The shard's release could not get its vote until the lost command had been written again.

**Fix.** The roster says what is left of every long hold whose time has begun, with zero for one that is over. The gateway takes the lesser of that and its own count, before it reads or writes anything. So it also ends the hold on time if the coordinators are down by then.

**Cost.** One field in the roster. It needs a new gateway and a new leader, but no cluster version.

**Tests.** `WiredBlackoutTest.aLongHoldThatRanOutWhileItsPanelWasOffIsNotStartedAgain` and `aLongHoldGoesOnAfterAPowerCutAndEndsOnTimeWithoutTheCoordinators`, which both failed before.

**The same kind, on the radio.** A device that had been off for 30 s held for 115 s instead of 80, because its gateway was down at the end. The news that its boot is logged now comes with what is left of each long hold: the item `time left`, for firmware of revision 7. Older firmware cannot read a frame with that item, so for a minute such a device shares frames only with others that are owed one. Holding the output afresh would have served older firmware too, but changes the order of owners, and makes the last minute a brief hold. A device is not told while its building is paused, nor of a hold whose beginning the shard had yet to log; the shard's release still ends those. The test is `HoldThroughPowerCutTest.aLongHoldEndsOnTimeWithoutItsGatewayAfterAPowerCutThatIsOver`. `HoldTest.aLongHoldWhoseTimeRanOutWithoutAGatewayEndsSoonAfterThatReturns` demanded the late end, so its gateway now dies before the boot, and its old faults must end the hold on time. `LongHoldTest.aLongHoldsEndLeavesAloneARenewalThatWaitsAfterThen` needs the shard to end a hold, so there the news now dies with a gateway, which does not get it again from its roster.
