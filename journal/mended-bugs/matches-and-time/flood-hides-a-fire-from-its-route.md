# A flood of alarms hides a fire from its route

**Found by** an independent test of the clients and connectors, on real processes. Release 0.4.0 has it too.

**Showed.** With 2,000 refused badges unacknowledged, a `safety` rule's alarm never reached the fire desk.

**Cause.** It was counted under the one extra alarm, which took only its own route.

**Fix.** `safety` rules have room for 1,000 more, from cluster version 5. The extra alarm goes to the route of each rule with an `alarm` line. Those routes are then called for every alarm that finds no room.

**Cost.** While the list is full, each alarm that finds no room calls the routes of all rules again. In an independent test, eight refused badges called the fire desk eight times.

**Second fix.** That cost was a bug: a full alarm list called every route. From cluster version 6 each rule and device has its own extra alarm, which takes its own route. The site bounds their number.
Clients share one. `AlarmNamesTest.aFullListCallsOnlyTheRouteOfTheRuleThatFoundNoRoom` shows it.

**Tests.** The case of this name, and `AlarmCauseTest.aFloodOfAlarmsKeepsNoRulesRouteFromBeingCalled`.
