# An uptime that runs over unread starts a stopped fan

**Found by.** A review of [the fix for uptimes](bug-wrapped-uptime-restarts-a-stopped-fan.md).

**Showed.** In a directed test, a 16-bit uptime went from 65,000 to 64 while the gateway was down for ten minutes. A fan that had been stopped meanwhile was written 80.

**Cause.** Any fall from below the top of the range counts as a restart.

**Fix.** The gateway saves the date with the uptime. A fall is no restart if the counter would have come to that value in the time that has passed. No column gives the unit, so `UptimeWrap` tries 1, 10 and 100 ms, a second and a minute. Learning the unit was passed over: a gateway may see no tick before it dies.

While the gateway stays up, its steady clock is tried too, so a step of the date hides no wrap. An uptime that 0.4.0 saved gets a date at its first reading.

**Cost.** A restart within about 5 s, and a thousandth of the time unread, of the moment of a wrap shows as `override`. The gateway's file has a new field.

**Still open.** Other units, a wrap during the very outage that upgrades 0.4.0, and a date that is stepped while the gateway is down. Unless the unit is known, a wrap in half seconds gives the same readings as a restart in seconds. A `restarts` signal has no such doubt.

**Tests.** `TakingBackTest.anUptimeThatRunsOverWhileTheGatewayIsDownIsNoRestart`, `anUptimeThatRunsOverInASilenceIsNoRestartThoughTheDateIsStepped`, `anUptimeThatAnEarlierReleaseSavedWithNoDateGetsOneAtItsNextReading` and `anUptimeThatFallsInASilenceIsARestartUnlessTheTimeExplainsIt`. `anUptimeInHalfSecondsThatRunsOverWhileTheGatewayIsDownIsNoRestart` is expected to fail.
