# A disabled rule fired after an edit

**Showed.** Its alarm still said disabled. After its zone was renamed, that alarm could not be cleared.

**Cause.** The order was kept by name, in the shard that ran the rule.

**Fix.** Before it logs an edit, the catalog gives the order to each rule that would escape it, in its new home and under its new name (`RuleMoves`, `DisableCarrier`). It refuses where there is no shard yet, or where it cannot tell a rename from a removal. An order without a rule raises no alarm.

**Cost.** An edit that adds to a template or moves a rule needs the leaders of that template's buildings. An order that is given while such an edit is being applied, after the catalog has asked, is not carried.

**Tests.** `DisabledThroughEditsTest`.
