# `when for` counted time in which a drive was not read

**Found by.** A tester of the clients and connectors, on real processes.

**Showed.** A rule with `when for 20s` committed 4 s after a drive became hot. For 14 s before that the drive had been cool, and had answered each read with an exception, or its gateway was paused.

**Cause.** The fix for [modbus-timer-counts-blind-time](modbus-timer-counts-blind-time.md) marked a gap only after silence.

**Fix.** `Driver` goes by the time since the last whole survey, whatever the reason. More than 3 s is a gap. The time that the survey's own answers took does not count, up to 1 s each, or a slow bus would never finish a timer.

Weighed and not built: a gap at every exception. A drive that is busy now and then would keep a `safety` timer from ever firing.

**Cost.** None measured. Timers begin again after a gateway has hung for over 3 s.

**Test.** `WiredFanTest.aTimerBeginsAgainWhenTheDriveHasRefusedToBeReadOrItsGatewayHasHung` and `aTimerOutlastsADriveThatRefusesOneReadingNowAndThen`.
