# A revoked token's stream got later outcomes

**Found by.** An independent test of the clients, on real processes.

**Showed.** An open stream got transactions that were sent after its revocation had been answered.

**Cause.** A page was checked for expiry, but revocation only at the next tick, up to 250 ms later.

**Fix.** Each page checks the token as a request does. That costs a hash a page.

**Test.** `ReadersTest.aRevokedTokensStreamGetsNoLaterOutcome`.
