# An uptime that runs over unread starts a stopped fan

**Found by.** A review of [the fix for uptimes](bug-wrapped-uptime-restarts-a-stopped-fan.md).

**Showed.** In a directed test, a 16-bit uptime went from 65,000 to 64 while the gateway was down for ten minutes. A fan that had been stopped meanwhile was written 80.

**Cause.** Any fall from below the top of the range counts as a restart.

**Fix.** The gateway saves the date with the uptime. A fall is no restart if the counter would have come to that value in the time that has passed. No column gives the unit, so `UptimeWrap` tries 1, 10 and 100 ms, a second and a minute. Learning the unit was passed over: a gateway may see no tick before it dies.

**Cost.** A restart within about 5 s, and a thousandth of the time unread, of the moment of a wrap shows as `override`. The gateway's file has a new field.

**Still open.** Other units, a file of 0.4.0, and a gateway whose clock is stepped meanwhile. A `restarts` signal has no such doubt.

**Tests.** `TakingBackTest.anUptimeThatRunsOverWhileTheGatewayIsDownIsNoRestart` and `anUptimeThatFallsInASilenceIsARestartUnlessTheTimeExplainsIt`. `anUptimeInHalfSecondsThatRunsOverWhileTheGatewayIsDownIsNoRestart` is expected to fail.
