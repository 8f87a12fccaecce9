# A waiting transaction committed after its token had expired

**Found by.** An independent test of the clients, on real processes.

**Showed.** A transaction that was sent just before its token's expiry moved a fan 15 s after it.

**Cause.** Only the API judged expiry, when it took the request.

**Fix.** A request's warrant carries the expiry, and the leader checks it in the turn in which it would commit. Cutting the deadline was passed over, since a new leader always allows a second.

**Cost.** One comparison a commit. The field is never logged, and a leader of 0.4.0 ignores it.

**Test.** `RevocationTest.aTransactionThatStillWaitsEndsWithItsSession`.
