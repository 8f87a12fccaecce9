# A client at another site changed a setting with no reason

It was suspected by reading `DerivedBagGuard`, and an independent test on real processes confirmed it. A put to another site travels as a parcel after its commit, so its building cannot refuse it. No reason was asked for, and no range checked.

The directory now lists each building's derived bags, and the sender refuses a client's put into one. A request of its own, or `across sites`, still changes a setting, and rules may still send orders.
Dropping the parcel on arrival was passed over, since its commit has been reported.

The list is a logged field of cluster version 5, which the first `apply` after the upgrade fills. `PutAtAnotherSiteTest#aClientChangesASettingAtAnotherSiteOnlyWhereItsBuildingChecksThat` shows it.
