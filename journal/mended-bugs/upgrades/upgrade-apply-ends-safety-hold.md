# The apply after an upgrade from 0.1.0 ended a safety hold

**Showed.** `plan` said that nothing differs. Restoring a backup of 0.1.0 did the same.

**Cause.** A rule's identity is its text, which gained `as OWNER`. So a rule with a `release` counted as new and fired again.

**Fix.** Such a rule keeps its mark, its rest and its last moment, at an install and at a restore (`GainedOwners`).

**Cost.** That apply is refused until the cluster is at version 3.

**Tests.** `OlderStateTest`. A test on the stored data of 0.1.0 passed without the fix: its holds are ambiguous, and so gain no owners.
