# One dead link halved the list of alarms on MQTT

**Found by.** The tester of the fix for [mqtt-refused-outcome-stops-all-outcomes](mqtt-refused-outcome-stops-all-outcomes.md), which brought it.

**Showed.** With 82 alarms open and a broker without limits, one broken connection left 40 listed for good.

**Cause.** One large message that was lost was taken for a limit.

**Fix.** It takes three connections in a row, as for an outcome, and the whole list is tried again after ten minutes.

**Cost.** A broker that breaks connections over a size loses a few more, each ten minutes, while the list is too long.

**Test.** `UnconfirmedEventsTest.theListOfAlarmsIsCutDownOnlyAfterItHasBrokenThreeConnections`.
