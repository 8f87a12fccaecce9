# A disable is lost if it comes while its zone is being renamed (open)

**Showed.** `apply` renames a zone, and its shard waits for a transaction before installing that. A disable of the rule's old name is accepted meanwhile. The rule fires under its new name.

**Cause.** The catalog carries orders to new names once, before it logs the change.

**Not fixed.** Carrying again after the installation comes after the rule's first firing, and moves an order twice where names shift along a row. Refusing disables during an edit would
block them for as long as another building is down. The heirs of each rule would have to be in the logged plan; there was no time for that. Disabling the template is not affected.

**Test.** `DisabledThroughEditsTest`, as an expected failure.
