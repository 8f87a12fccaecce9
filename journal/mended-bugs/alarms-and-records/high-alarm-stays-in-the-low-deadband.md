# A high alarm stayed active in the low limit's deadband

**Found by.** An independent test of alarms, on real processes.

**Showed.** With limits of 500 and 50 and a deadband of 25, "above 500" stayed active at 60.

**Cause.** A reading was normal only if it was inside both deadbands.

**Fix.** [Each side is a cause of its own](too-cold-hides-under-too-warm-alarm.md), with its own deadband.

**Cost.** None beyond that fix's.

**Test.** `LimitAlarmTest.everyLeaderShowsWhatTheReadingsAndTheOperatorsHaveMadeOfTheAlarm`.
