# A suspended gateway overran a hold, and trusted an old report (mended)

This covers suspended-gateway-overruns-a-hold and suspended-gateway-trusts-an-old-report.

**Showed.** After 40 s of suspension, a fan ran on for 29 s under a hold that was over. An MQTT report that was 48 s old passed for one under 20 s.

**Cause.** Java's steady clock leaves out a suspension on Linux.

| option | why not, or why |
|---|---|
| Treat a jump of the date as time passed | Setting the date would end holds early. |
| Mend each timer | Leases, readings, votes and reports all use that clock. |
| **Ask the system** | `/proc/uptime` counts a suspension and ignores the date. |

**Fix.** `BootClock` is the steady clock of every real loop. Once a millisecond it compares the date with Java's clock, and when they have moved apart it reads the uptime. A suspension then looks like SIGSTOP, which all nodes handle already. It is counted up to 20 ms short, and never too long.

A hypervisor can stop the uptime too. So a new session also gives the gateway the shard's word on what is left of each brief hold.

**Tests.** `BootClockTest`, and `TimedHoldsTest.aHoldEndsWhenItsShardSaysThoughTheGatewaysClocksHaveStoodStill`.

**On real processes.** With a suspension played by SIGSTOP and a library that hides its time, the hold ended 3 s after the return, and the `rd` aborted. That was so in 11 runs of 13. In the first two, side by side under a load average near 100, the gateway never came back, and no logs were kept. A clock that steps back did not reproduce that.
