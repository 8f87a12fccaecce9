# The p99 stayed high after a restart

**How it showed.** After a restart, a surge or a slow log the p99 stayed about half as high again for many minutes.

**Cause.** Three offers that waited for a slow shard barred a device from making any for half an hour, and a barred device could pay nothing back.

**Fix.** Unused offers are priced by how long the shard takes now. See [the design](../../decisions/overload/penalties.md).

**Test.** `AfterABadDayTest` and `OfferWasteTest`.
