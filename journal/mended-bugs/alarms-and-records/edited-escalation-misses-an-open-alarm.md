# An edited escalation misses an open alarm

**Found by** an independent test of the clients and connectors, on real processes. Release 0.4.0 has it too.

**Showed.** After `escalate_to` was edited, an alarm that had escalated never reached the new route.

**Cause.** The route's name was taken from the log.

**Fix.** The log says that it has escalated, and the site in force says where to. A webhook that has already told of the alarm tells of it again.

**Tests.** The case of this name, and `AlarmCauseTest.anAlarmThatHasEscalatedFollowsAnEditOfItsSecondRoute` and `WebhookTest.anAlarmCallsAgainForEachRouteThatItEscalatesTo`.
