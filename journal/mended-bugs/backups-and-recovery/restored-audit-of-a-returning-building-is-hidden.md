# The restored audit of a returning building is hidden

**Found by.** An independent test of the records, on real processes.

**Showed.** After a restore and the return of building b, `?building=b` lacked its earlier records, with `missing: []`.

**Cause.** A backup left out a former building with no alarms or keys, so its audit was restored into another's shard.

**Fix.** A backup keeps every former building, so a new cluster gives it a shard. Asking all shards was passed over: a search of one building would read the whole site's audit.
By reading, the records still go to another's shard if the backup is of 0.4.0, or [the cluster has its own site and never had that building](backup-omits-former-buildings-alarms.md).

**Cost.** A restored cluster has a shard for each former building.

**Tests.** `FormerBuildingTest`, where one case demanded the omission and was replaced, and `checks/bugs/run restored-audit-of-a-returning-building-is-hidden`.
