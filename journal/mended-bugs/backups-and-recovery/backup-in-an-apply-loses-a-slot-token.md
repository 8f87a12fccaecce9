# A backup had the new site and the old devices

**Found by.** A tester of the operator's tools, on real processes.

**Showed.** A backup was taken while an `apply` waited for a building. After a restore, the slot that the edit had added was empty. If the edit renamed or removed a device, `rouse backup` failed and did not try again.

**Cause.** The files came from the catalog, which has a site before the shards do.

**Fix.** Each image says which plan it is of, and one that is older than the catalog's makes the backup try again.

**Cost.** There is no backup while a building cannot install the site; apply a mended one, or roll back. Leaders of 0.2.0 do not tell their versions, so under them the bug remains.

**Test.** `UnitsTest.noBackupHasTheNewSiteWithTheOldDevices`.
