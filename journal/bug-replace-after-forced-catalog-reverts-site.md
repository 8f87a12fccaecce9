# After the catalog was forced, `rouse replace` put old files in force

**Found by.** A tester of the operators' procedures.

**Showed.** The forced catalog had missed an edit that added a bag. Replacing a fan of another building exited with 0, and the bag and its committed tuples were gone (P1, P38, P82).

**Cause.** A replacement applies the catalog's last files. The first site after a forcing goes to every building, and those files were older than what they ran.

**Fix.** `SiteEditor` refuses a replacement while any shard runs a plan that the catalog lacks, and says to apply the newest files first.

**Cost.** That refusal. A backup in the same state is still refused if the buildings' bags are not those of the catalog's files.

**Test.** `ForcingTest.noUnitIsReplacedUntilAForcedCatalogHasTheFilesThatItsBuildingsRun`.
