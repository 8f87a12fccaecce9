# A forced catalog gave out old files as those in force

**Found by.** A tester of the operators' procedures, by reading.

**Showed.** The catalog had missed an edit that added a rule. A backup then paired the old files with the newer state, in silence. `plan` reads the same files, and so compares with a site that is not running.
If the edit had added a bag, the backup was refused as "changing".

**Cause.** The version that a forcing makes has the catalog's last files, whatever the buildings run.

**Fix.** Until the next `apply` the catalog asks every shard for its plan before it gives out that version's files, and refuses if one is newer, saying what to do. That covers `plan`, `backup` and
[`replace`](replace-after-forced-catalog-reverts-site.md). The same files can still be had under their own version.

**Cost.** That refusal. The files cannot be made again from the plans, whose templates and globs are expanded.

**Tests.** `ForcedRecoveryTest.aForcedCatalogsOlderFilesAreNotPlannedAgainstOrBackedUpAsThoseInForce`.
