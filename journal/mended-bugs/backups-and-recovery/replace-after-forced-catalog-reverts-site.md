# After the catalog was forced, `rouse replace` put old files in force

**Found by.** A tester of the operators' procedures.

**Showed.** The forced catalog had missed an edit that added a bag. Replacing a fan of another building exited with 0, and the bag and its committed tuples were gone (P1, P38, P82).

**Cause.** A replacement applies the catalog's last files. The first site after a forcing goes to every building, and those files were older than what they ran.

**Fix.** A replacement is refused while any shard runs a plan that the catalog lacks, and told to apply the newest files first. The catalog now does that
for [every use of those files](forced-catalog-passes-old-files-as-in-force.md).

**Cost.** That refusal.

**Test.** `ForcedRecoveryTest.noUnitIsReplacedUntilAForcedCatalogHasTheFilesThatItsBuildingsRun`.
