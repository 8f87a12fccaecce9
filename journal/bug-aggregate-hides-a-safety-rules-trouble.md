# An aggregate hides a safety rule's trouble

**Found by** an independent test of the clients and connectors, on real processes. Release 0.4.0 has it too.

**Showed.** A detector broke that a `safety` rule reads through `max of`. It raised `fault`, but the rule raised no `safety` alarm.

**Cause.** `PlanCompiler.addSafetyRule` lists only the devices that lines name.

**Open.** No fix has been tried. The list also decides `too-slow` and what an edit disarms, where an aggregate's sensors must not count, so they need a list of their own.

**Tests.** The case of this name, as an expected failure.
