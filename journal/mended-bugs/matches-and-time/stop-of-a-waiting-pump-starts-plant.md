# Stopping a pump that waited for its interlock started plant

**Found by.** An independent test of the fixes to equipment, on real processes with mock equipment.

**Showed.** A commit started a pump, and `then` a heater. A power cut left the pump [waiting for its valve](restarted-pump-runs-against-its-valve.md). A `safety` stop made the start show `applied`, though it was never written, and the heater came on. If the stop was a hold, its end started the pump against the closed valve.

**Cause.** The gateway acknowledged every open part once the output stood as last commanded. And writing the stop made it forget that the command underneath was still to be judged.

**Fix.** A withheld part whose command is replaced ends as `dropped`, so later stages wait for a person. The gateway remembers the withheld tuple, and asks the shard again when that returns to the top.

**Cost.** The end of such a hold needs the coordinators. The gateway does not remember the tuple across its own restart, which leaves [an open bug](../holds-and-stages/hold-end-starts-a-pump-against-its-valve.md).

**Test.** `LostCommandsTest.aPendingStartThatAStopOvertakesIsDropped` and `aWaitingPumpWaitsAgainAfterAHoldHasStoppedIt`, and the case of this name in `checks/bugs`.
