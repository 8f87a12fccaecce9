# An aggregate hides a safety rule's trouble

**Found by** an independent test of the clients and connectors, on real processes. Release 0.4.0 has it too.

**Showed.** A detector broke that a `safety` rule reads through `max of`. It raised `fault`, but the rule raised no `safety` alarm.

**Cause.** A plan listed only the devices that a `safety` rule's lines name.

**Fix.** A plan also lists the sensors in service behind its aggregates. `SafetyNeeds` joins the two lists for the alarms `safety` and `locked-reading`, for the routes and text of a cell's alarm, and for the severity of the rule's own `alarm` line, which had the same gap. One list was passed over, since it also decides `too-slow` and what an edit disarms, where an aggregate's sensors must not count.

**Cost.** `BuildingPlan.safety_aggregates`, in cluster version 5. A site gains it at its first `apply` after the upgrade.

**Test.** The case of this name.
