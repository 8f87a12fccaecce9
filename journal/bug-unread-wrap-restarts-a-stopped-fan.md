# An uptime that runs over unread starts a stopped fan

**Found by.** A review of [the fix for uptimes](bug-wrapped-uptime-restarts-a-stopped-fan.md).

**Showed.** In a directed test, a 16-bit uptime went from 65,000 to 64 while the gateway was down for ten minutes. A fan that had been stopped meanwhile was written 80.

**Cause.** Any fall from below the top of the range counts as a restart.

**Open.** The gateway would have to save when it read the uptime, and learn how fast it counts. A `restarts` signal has no such doubt.

**Test.** `TakingBackTest.anUptimeThatRunsOverWhileTheGatewayIsDownIsNoRestart`, an expected failure.
