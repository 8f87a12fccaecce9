# A revocation took the majority away

**Found by.** A tester of the operator's tools, on real processes.

**Showed.** Of three coordinators one was down and another was revoked. Every group lost its leader, and the return of the first did not help.

**Cause.** The refusal counted only revoked members.

**Fix.** It also goes by who is down or rejoining, from the figures behind `rouse status`.

**Cost.** A stolen coordinator cannot be revoked while the majority needs it. The message says to cut it off from the network.

**Test.** `RevocationTest.aCoordinatorThatTheMajorityNeedsIsRevokedOnlyOnceTheOtherIsBack`.
