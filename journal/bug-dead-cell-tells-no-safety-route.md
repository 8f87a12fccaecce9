# A dead cell tells no safety rule's route

**Found by** an independent test of the clients and connectors, on real processes. Release 0.4.0 has it too.

**Showed.** The fire desk was told when a detector died, but not when its gateway did. Nor did the cell's alarm escalate, as the detector's `silent` would have.

**Cause.** `unserved` replaces the `safety` alarms of the cell's rules, but took only the first routes of `silent`, `fault` and limit alarms.

**Fix.** `WideRoutes` adds the routes of those `safety` alarms, and all second routes. An alarm has one time of escalation in the log, so it takes its own or else the shortest. A second route with a longer time is then called early.

**Tests.** The case of this name, and `AlarmCauseTest.aCellsAlarmReachesTheRoutesOfItsSafetyRulesAndEscalatesAsItsDevicesWould`.
