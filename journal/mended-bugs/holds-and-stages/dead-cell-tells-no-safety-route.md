# A dead cell tells no safety rule's route

**Found by** an independent test of the clients and connectors, on real processes. Release 0.4.0 has it too.

**Showed.** The fire desk was told when a detector died, but not when its gateway did. Nor did the cell's alarm escalate, as the detector's `silent` would have.

**Cause.** `unserved` replaces the `safety` alarms of the cell's rules, but took only the first routes of `silent`, `fault` and limit alarms.

**Fix.** `WideRoutes` adds the routes of those `safety` alarms, and all second routes. The alarm escalates once for each of their times, and the log keeps the latest step. A first fix escalated only once, after the alarm's own time or else the shortest. An independent test showed that a `*` row with four hours then held back a fire rule's second route, which was due after seconds. It also called later routes early.

**Tests.** The case of this name, and `AlarmCauseTest.aCellsAlarmReachesTheRoutesOfItsSafetyRulesAndEscalatesAsItsDevicesWould` and `aCellsAlarmCallsEachSecondRouteAtItsOwnTime`.
