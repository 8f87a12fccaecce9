# After an uptime had run over, a gateway's restart started a fan

**Found by.** An independent test of the fixes to equipment, on real processes with mock equipment.

**Showed.** A 16-bit uptime ran over while the gateway watched. At an uptime of 3,600 the gateway went down, and the fan was stopped at its panel. The gateway returned and wrote 60. 0.4.0 shows an override.

**Cause.** The gateway saves an uptime when it doubles, and at a restart. Since [a wrap is no restart](../wired-equipment/wrapped-uptime-restarts-a-stopped-fan.md), the disk kept 40,000, and the next reading looked like a fall. A saved value near the top hid a real restart in the same way.

**Fix.** Every fall is saved.

**Test.** `TakingBackTest.aRestartedGatewayJudgesByWhatTheUptimeHasShownSinceItRanOver`, and the case of this name in `checks/bugs`.
