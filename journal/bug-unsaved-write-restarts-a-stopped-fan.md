# A write that never reached the gateway's disk starts a stopped fan again

**Found by.** A review of [the fix for a gateway's restart](bug-gateway-restart-restarts-a-stopped-fan.md).

**Showed.** In a directed test, a fan at 0 took 80, and its gateway died before saving the answer. The fan was stopped at its panel. The gateway returned, with or without its files, and wrote 80.

**Cause.** A write that was never sent leaves the same files and the same register as one that was made and undone.

**Open.** The gateway makes the write, and raises no alarm. Calling it an override would leave a committed stop unwritten after an ordinary crash. A `local` signal protects a fan for as long as it is set.

**Test.** `OverrideTest.aStopIsNotUndoneByAGatewayWhoseDiskLacksTheAcceptedWrite`, an expected failure.
