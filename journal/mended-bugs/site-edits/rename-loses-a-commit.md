# A rename lost a committed part

**Showed.** After a rename the fan ran and the valve never opened, though the shard showed it open. With swapped names (`swap-sends-the-wrong-floor`) a unit was sent another's floor.

**Cause.** A kept lock was closed after the new plan was logged, with the old description of its device, and the floor was then looked up by a name that meant nothing or another unit. An unused offer was declined in the same way.

**Fix.** `PlanSwitch` closes the bags whose meaning an edit changes, ends their branches and kept locks, declines their offers, and only then logs the plan. Closing the locks alone left the offers.

**Cost.** Transactions on those bags wait while they are vacated, and are tried again.

**Tests.** `EditUnderWorkTest`, `EditsUnderFaultsTest`.
