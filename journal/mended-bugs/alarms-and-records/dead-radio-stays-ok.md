# A cell with a dead radio stayed healthy

**Found by.** The review of 0.2.0.

**Showed.** The radio died and its gateway lived. Its devices stayed `ok` with no alarm, and the backup never took over.

**Cause.** A frame that was not sent counted as no try, so no device was ever found silent.

**Fix.** The gateway says that its radio is lost when the driver has not answered for 3 s, or nothing has left on one channel for 3 s in six tries. The keeper prefers a gateway with a radio. Otherwise the alarm `radio` stands, and the radio's devices become `unreachable`. A dead radio is handed its last failure every 2 s, to see whether it is back.

**Bugs of that fix.** A cell with Modbus equipment went to a backup that may not write to it, so a dead radio also stopped a fan that had worked. A gateway that runs such equipment now keeps its cell, and the alarm stands. A backup that had never served said nothing of its own absent radio, so it took the cell whenever a driver that both share stood still; it now says so. And a gateway whose driver had dated frames never greeted one written for 0.2.0 that took its place; it does once the radio is lost.

Such a cell's radio has since been [given to its backup](../wired-equipment/wired-cell-keeps-a-dead-radio.md) after all.

**Cost.** A gateway of 0.2.0 says nothing of its radio. A gateway that restarts with a dead radio takes its cell back for a few seconds.

**Tests.** `LostRadioTest`, `RemoteRadiosTest`, `AbsentRadioTest`, `WiredFanTest.aGatewayThatLosesItsRadioGoesOnServingTheFan`.
