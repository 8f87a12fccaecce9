# A rollback after a restore removed every device, rule and bag

**Found by.** A tester of the operator's tools, on real processes.

**Showed.** After a lost cluster was restored, a plain `rouse rollback` put a site with nothing in it in force, and deleted every store bag.

**Cause.** A restore first applies an empty site, to have shards. That stayed in the list of versions.

**Fix.** The catalog neither lists that site nor gives its files, once another is in force.

**Cost.** None.

**Test.** `MendingTest.aClusterThatReplacesALostOneHasNoEarlierSiteToRollBackTo`.
