# A restore paused every building, and was then refused

**Found by.** A tester of the operators' procedures, on real processes.

**Showed.** The backup's site lacked a rule that was disabled, and had another of its template. Every building was left paused, and the command tried again for 33 s.

**Cause.** Buildings must be paused before the site changes, and only the change looked at the disables.

**Fix.** A restore first has the catalog check its site (`check_site`), which changes nothing. It is then refused as an `apply` is, with the cluster still serving.

**Cost.** A restore into a cluster that has a site compiles the files twice. A disable that comes between the check and the change still leaves the buildings paused, and says so.

**Tests.** `RestoredRulesTest.aRestoreThatADisableStandsInTheWayOfPausesNothing`. `BrokenRestoreTest` now passes the check over, so as still to be refused late.
