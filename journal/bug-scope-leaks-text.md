# A scoped reader sees names from outside the scope

**Found by.** A review of people and scopes.

**Showed.** An outcome that touches the reader's zone shows its rule's name, such as `smoke:b1/secret-ward`. Owners, tuples, reasons and the texts of alarms are shown as written too.

**Cause.** `ScopeFilter` drops lines by their bags, and masks paths only in the leaders' own sentences.

**Open.** No fix has been tried. Names of rules and owners could be masked, but a person needs an owner's name to release its hold. A value that a rule has copied into the zone is the site's choice.

**Test.** `RouteScopesTest.anOutcomeNamesNoZoneOutsideItsReadersScope` is expected to fail.
