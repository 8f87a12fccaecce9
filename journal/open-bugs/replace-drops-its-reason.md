# `replace` drops its reason

**Found** in a trial of 0.5.0 on real processes.

**Shows.** The text of `rouse replace --why` is on no record.

**Cause,** by reading. `RecoveryOrders.replace` gives its own sentence as the site version's reason, and `CatalogActions` records only that.

**Test.** `HarmfulEditTest#theReasonForAReplacementIsOnRecord`, expected to fail.
