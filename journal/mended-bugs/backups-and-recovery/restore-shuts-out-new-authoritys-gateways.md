# A restore under new credentials shut out gateways that the old authority had renewed

**Found by.** A tester of the operators' procedures.

**Showed.** A gateway had been renewed once. After a restore into a cluster with new credentials, its only certificate was refused (P72, P95).

**Cause.** A backup's revocations were generations by node name, and were applied to another authority's certificates, which count from zero.

**Fix.** They name their credentials, by the start of the first token's hash, and `RevocationBackup.restored` passes over those of any others.

**Not covered.** A backup that does not name its credentials is taken to be of these, which is the safe side.

**Test.** `RevocationTest.aRestoreEndsCertificatesOnlyOfTheCredentialsThatItWasTakenUnder`.
