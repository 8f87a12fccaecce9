# Earlier stalls slowed a failover

**How it showed.** After each follower had been cut off a few times, a dead leader was replaced only after 5 s.

**Cause.** A follower's own stalls showed on all its links, and so passed for a bad network.

**Fix.** They now excuse a silence only while all the other nodes are silent too. See [the design](../../decisions/overload/penalties.md).

**Test.** `BadNetworkTest`.
