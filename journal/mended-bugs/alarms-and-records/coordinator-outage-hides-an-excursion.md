# An outage of the coordinators hid an excursion

**Found by.** An independent test of alarms, on real processes.

**Showed.** A fridge was warm for 40 s, with a delay of 8 s. The coordinator was down from the third second until it had cooled, and no alarm was raised.

**Cause.** The steady clock leaves out an outage, and only some timers were told of one. A shelving and a `disable --for` were lengthened in the same way. A pause hid an excursion too, since limits saw none of its readings.

**Fix.** A leader logs how long the outage was by the date, and `OutageFacts` tells every timer, as an `Age` with two bounds. If the date has gone back, nothing bounds it.

| timer | goes by | so in doubt |
|---|---|---|
| A limit's delay | the most | The alarm is raised, and says that the length is unknown. |
| A shelving | the most | The alarm calls. |
| A disable | [none of it](../matches-and-time/wrong-date-ends-a-disable.md) | The rule stays off, since somebody may be at work on the plant. |

A delay is moved only when its sensor's next dated sample comes, since the last one is on the old scale. Until then the leader asks the sensor, so a short excursion in a long outage raises nothing. A paused shard logs the readings of sensors that have limits, in order and with their dates.

**Passed over.** Taking every outage as unbounded. Each open fridge door would raise an alarm at a restart, and each shelving would end.

**Cost.** A date that jumps forward in an outage passes for a longer outage: it can raise an alarm or end a shelving early. One that is set back by less than the outage shortens it. Nothing that a coordinator has tells those runs apart.

**Test.** `LimitAlarmTest.anExcursionThatEndsInAnOutageRaisesItsAlarmOnlyIfItLastedItsDelay` and the three after it, and `LimitAlarmOutageTest.anExcursionThatEndsInAPauseRaisesItsAlarmOnlyIfItLastedItsDelay`.
