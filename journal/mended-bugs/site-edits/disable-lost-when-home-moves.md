# A disabled rule fired after an edit

**Showed.** Its alarm still said disabled. After its zone was renamed, that alarm could not be cleared.

**Cause.** The order was kept by name, in the shard that ran the rule.

**Fix.** Before it logs an edit, the catalog gives the order to each rule that would escape it, in its new home and under its new name (`RuleMoves`, `DisableCarrier`). It refuses where there is no shard yet, or where it cannot tell a rename from a removal. The API also gives each order to the buildings that lack its rule, in case an edit is being applied just then. An order without a rule raises no alarm.

**Cost.** An edit that adds to a template or moves a rule needs the leaders of that template's buildings. `disable` takes a second round. An order that is given under a rule's old name while its zone is being renamed, after the catalog has asked, stays with that name.

**Tests.** `DisabledThroughEditsTest`.
