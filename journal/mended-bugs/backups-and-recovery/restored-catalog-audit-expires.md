# The catalog's restored audit would expire

**Found by.** A reading of `AuditBackups.restore`.

**Showed.** After a restore into a new cluster, the changes to the site, tokens and coordinators were in a building's audit. They would have gone with its `keep_audit`, though they never should.

**Cause.** Only a shard's log could take restored records.

**Fix.** The catalog's log takes its own.

**Cost.** One logged field. Records that 0.4.0 has restored stay in their building until they are restored into another cluster.

**Test.** `LastingAuditTest.theCatalogsRecordsAreRestoredToTheCatalogWhereNothingExpires`.
