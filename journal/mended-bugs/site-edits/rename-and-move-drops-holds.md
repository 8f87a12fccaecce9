# A new name and cell together dropped a safety hold

**Showed.** `plan` said that the device keeps its state. Its bag and holds were gone.

**Cause.** The shard found renames by cell and address, and the catalog by hardware id.

**Fix.** `DeviceSuccessors` works out once which device carries on which. `plan`, the catalog and the shard all use it.

**Cost.** Such an edit is refused until the cluster is at version 3, since older replicas would apply it differently.

**Tests.** `UnitsTest`.
