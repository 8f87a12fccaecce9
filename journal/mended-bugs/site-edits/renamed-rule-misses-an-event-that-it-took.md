# A renamed rule raised `missed` for an event that it had served

**Found by** renames under load on real processes. Three such alarms stood, though every event had been served once. The directed test shows one way to them, and the run was not traced further.

**Cause.** A copy of another building's bag shows a taken event until the next feed. `TakenAbroad` hides it from the rule that took it, by the rule's name. The renamed rule saw it as a match, and then its going as a miss.

**Fix.** From cluster version 6, an edit renames those records with their rules.

**Test.** `RenamedDebtTest#anEventThatTheRuleTookUnderItsOldNameIsNotMissed`.
