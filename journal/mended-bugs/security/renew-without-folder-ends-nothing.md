# A renewal did not end the old certificate

**Found by.** A tester of the operator's tools, on real processes.

**Showed.** A coordinator's folder had been moved to its machine. `init --renew` then issued a certificate of the same generation, so the old one stayed good, and the host names were lost.

**Cause.** Whether it was a renewal was told from the folder.

**Fix.** `--renew` always counts up. Without the folder it refuses until `--host` gives the names.

**Cost.** That refusal.

**Test.** `CommandLineTest.aCoordinatorWhoseFolderWasTakenAwayIsStillRenewed`.
