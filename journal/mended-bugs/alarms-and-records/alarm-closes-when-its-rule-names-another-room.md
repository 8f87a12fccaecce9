# A room's alarm closed when its rule fired for another room

**Found by.** An independent test of alarms, on real processes.

**Showed.** "Too hot in pharmacy" was posted as `cleared` as the pharmacy went from 35 to 40.

**Cause.** A firing ended every alarm of its rule that it did not raise.

**Fix.** A firing ends only an earlier match's alarm with the same words. For the rest, `AlarmCauses` asks whether the rule's `when` can still be met with the names in the alarm's text. If it fails only because a sensor that the match rested on gives no reading, or an aggregate has left that sensor out, the cause is unknown and the alarm stays. The next firing then adds to it, and calls again.

**Passed over.** Logging the firing's values with the alarm. They mean nothing after an edit of the rule, and older alarms and backups have none.

**Cost.** One search of the rule's bags a second for each open alarm of a rule. An alarm whose words are chosen by an `if` on a number lasts until the whole match ends. A probe that breaks in another building still ends the cause, since a copy of its bag does not say why a tuple went.

**Test.** `AlarmCauseTest.aRoomsAlarmLastsUntilThatRoomCoolsThoughItsRuleFiresForAnother`, and `SeededAlarmsTest` for unknown causes.
