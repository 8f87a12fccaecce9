# A rename cleared the alarms of its device and rule

**Found by.** An independent test saw a second limit alarm once. The rest was found by reading.

**Showed.** An acknowledged alarm of a renamed device closed, and another opened. A renamed rule had to fire again to get a new alarm. One that [kept its match in a new home](moving-a-building-fires-a-rule-again.md) lost its alarm, with none in its place.

**Cause.** An alarm kept its old subject, under which no cause could be found.

**Fix.** `AlarmRenames` gives lasting alarms, running delays and shelvings the new names. An alarm whose words its rule no longer has lasts until the match ends, or the new words are raised.

**Cost.** A webhook posts a renamed alarm as `opened` again, under the same id. An alarm stays in its building, so one whose rule moves to another ends there, and opens in the new home.

**Test.** `SeededAlarmsTest.alarmsFollowTheirRenamedDeviceAndRule`, and `MovedRuleTest.anAlarmWhoseCauseLastsOpensInTheNewHome`.
