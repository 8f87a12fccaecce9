# A waiting transaction committed after its session had ended

**Found by.** An independent test of sign-in, with a real OpenID provider.

**Showed.** A session's transaction started a fan after its sign-out had been answered.

**Cause.** A leader looked at a waiting transaction's token again only when a revocation was brought to it. Neither a sign-out nor a person's eleventh session brought one.

**Fix.** The leader checks the token in the turn in which it would commit, against its log and its node's directory, which every node that is up has before a sign-out is answered. A sign-out is also taken to every shard's log.

**Cost.** A second search of the tokens for each client's commit. A sign-out wakes resting shards for one entry.

**Test.** `RevocationTest.aTransactionThatStillWaitsEndsWithItsSession`.
