# A forced shard stayed on an old site

**Showed.** It had missed an `apply`, and the next said that nothing had changed.

**Cause.** The catalog's leader remembered each shard's answer for its whole term. The same held for revocations.

**Fix.** `ShardVersions` keeps an answer only for the term of the shard's leader.

**Cost.** One question for each at each change of a shard's leader.

**Tests.** `ForcedRecoveryTest`.
