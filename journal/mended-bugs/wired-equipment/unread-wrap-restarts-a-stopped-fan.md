# An uptime that ran over unread started a stopped fan (mended)

**Found by.** A review of [the fix for uptimes](wrapped-uptime-restarts-a-stopped-fan.md).

**Showed.** A 16-bit uptime went from 65,000 to 64 while the gateway was down. A fan that had been stopped meanwhile was written 80.

**What failed.** 0.4.1 took a fall for a restart unless one of five usual units explained it by the date. Half seconds, or a date that was set, fitted none.

| option | why not, or why |
|---|---|
| Refuse uptimes under 32 bits | A register is 16 bits by default, and stored sites would lose their signal. |
| Only a fall from the lower half is a restart | 16 bits of hundredths cross half their range in 5 minutes. And half of all real restarts would need a hand-back. |
| **A fall is a restart only if the counter cannot have run over** | The burden of proof is reversed, and the speed is measured. |

**Fix.** `UptimeReading` keeps a bound on how fast the counter has been seen to count, and saves it. A running gateway knows the time unread from its steady clock. Across its own restart it has only the date, so the counter must also have been in the lower half of its range. A date that went back counts as 12 days.

**Cost.** A restart that a wrap could also explain shows as `override`. For 16 bits of seconds, that is half of the power cuts that take the gateway down too.

**Limit.** The gateway is down for over half of the range, and its date says that little time has passed. Files, clocks and registers are then those of a short power cut, after which the drive must be written.

**Tests.** `TakingBackTest.aFallIsARestartOnlyIfTheUptimeCannotHaveRunOver` and `anUptimeInHalfSecondsThatRunsOverWhileTheGatewayIsDownIsNoRestart`.
