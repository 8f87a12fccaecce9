# A gateway that had left the site could not be revoked

**Found by.** A tester of an operator's work, by reading.

**Showed.** `rouse certificate revoke` refused its name, though its certificate still connected, and a rollback would give it its cell again.

**Cause.** Only the nodes of the present site and cluster were known.

**Fix.** The catalog keeps the standing of a gateway that leaves. It also takes the name of any cell that it ever had, and of a removed coordinator. Other names are still refused, so that a slip of the keyboard is not reported as a revocation.

**Cost.** `certificate list` shows those that have left. A gateway that was only ever a backup, and left under an earlier release, has to be put back to be revoked.

**Test.** `RevocationTest.gatewaysThatHaveLeftTheSiteCanBeRevokedAndARollbackDoesNotLetThemIn`.
