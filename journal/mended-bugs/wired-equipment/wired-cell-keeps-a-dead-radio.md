# A gateway with wired equipment kept its cell when its radio died

**Found by.** The author of the fix for [dead-radio-stays-ok](../alarms-and-records/dead-radio-stays-ok.md).

**How it showed.** The cell's radio devices were out of reach, although its backup had a working radio.

**Cause.** A backup cannot serve wired equipment, and a shard had one session for a cell. So handing the cell over stopped equipment that worked.

**Fix.** While the backup serves a cell, a shard keeps a second session with the cell's own gateway, whose roster has only the wired equipment and no epoch. What the backup says of that equipment
then counts for nothing. When that gateway is no longer heard, the backup is given a new roster and calls the equipment silent. Gateways need no change.

**Cost.** It needs cluster version 3, since a shard of 0.2.0 would lose the equipment. Until then the gateway keeps its cell.

**Tests.** `WiredFanTest.theBackupServesTheRadioThatAGatewayWithAFanHasLost` and the two after it.
