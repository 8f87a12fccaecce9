# A disable was lost if it came while its zone was being renamed

**Found by.** The author of the fix that carries a `disable` through edits.

**Showed.** `apply` renamed a zone, and its shard waited for a transaction before installing that. A disable of the rule's old name was accepted meanwhile. The rule fired under its new name.

**Cause.** The catalog carries orders to new names once, before it logs the change.

**What lost.** Carrying again after the installation comes after the rule's first firing, and moves an order twice where names shift along a row. Refusing every disable during an edit would
block them for as long as another building is down.

**Fix.** Before the catalog asks a shard for its orders, it has it log which of its rules are being renamed, or moved to a building that has no shard yet (`RenameNotice`). The shard refuses
to disable or enable just those, and says that their template will do. The notice ends when that shard installs the version, whatever other buildings do, or when the catalog withdraws it.

**Cost.** Two more requests to each such shard in an edit. A notice whose edit is lost with the catalog's leader stands for ten minutes. It lapses then too if the catalog logged the edit and has had
no leader since to send it to the shard, which reopens the gap in that one case.

**Tests.** `DisabledThroughEditsTest`.
