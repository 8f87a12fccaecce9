# A rollback after a restore removed every device, rule and bag

**Found by.** A tester of the operator's tools, on real processes.

**Showed.** After a lost cluster was restored, a plain `rouse rollback` put a site with nothing in it in force, and deleted every store bag.

**Cause.** A restore first applies an empty site, to have shards. That stayed in the list of versions.

**Fix.** The catalog does not give that site's files once another is in force, so a rollback to it is refused, saying why. At first it was left out of the list too, but it was applied, and 0.2.0 lists it.

**Cost.** None.

**Test.** `MendingTest.aClusterThatReplacesALostOneHasNoEarlierSiteToRollBackTo`.
