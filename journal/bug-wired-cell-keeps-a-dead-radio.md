# A gateway with wired equipment keeps its cell when its radio dies (open)

**How it showed.** It is what the fix for [dead-radio-stays-ok](bug-dead-radio-stays-ok.md) left.

**Cause.** A backup cannot serve wired equipment, so handing the cell over stopped equipment that worked. Serving both needs two gateways in session with a shard for one cell. There was no time to try that.

**Test.** `WiredFanTest.theBackupServesTheRadioThatAGatewayWithAFanHasLost`, as an expected failure.
