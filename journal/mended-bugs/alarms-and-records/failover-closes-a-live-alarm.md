# A failover closed the alarm of a rule that waited to fire again

**Found by.** An independent test of alarms, on real processes.

**Showed.** A rule with `at most every 15m` had a new reading, and its leader was killed. Its alarm was posted as `cleared`, with the room at 40.

**Cause.** The cause lasted while the rule had a logged mark, or a commit in the leader's memory. A match that was due again had no mark.

**Fix.** [The cause is judged from the bags](alarm-closes-when-its-rule-names-another-room.md), which every leader has. That alone would have let the next firing pass for a new match and take the acknowledgement off, so a rule with an `alarm` line also keeps a mark while it is due again.

A backup had the same gap. It now holds whole alarms, conditions among them.

**Cost.** Backups of cluster version 5 have a new field.

**Test.** `AlarmCauseTest.anAlarmKeepsItsIdAndAcknowledgementThroughFailoversWhileItsRuleWaitsToFireAgain`. `SeededAlarmsTest` draws restores.
