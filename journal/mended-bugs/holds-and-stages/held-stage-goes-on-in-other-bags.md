# A held stage went on in other bags

**Found** by an independent test on real processes. A held stage's tuple "running" was put at once, and a rule that read it opened the damper.

**Cause.** Each shard carried out its share of a stage alone, and its store bags apart from its devices.

**Fix.** A stage in several buildings is one transaction of the commit's home. The other shards tell it what they owe with each report, and check as they bind and promise that they
still owe exactly that. Logging a copy at the home was passed over, since renames and newer commands change what is owed. Puts to other sites leave once the rest has committed.

**Cost.** Such a stage needs two-phase commit, and waits while any of its buildings is paused or has no leader. It is in the home's history. Until the cluster version is 5, each building still goes alone.

**Tests.** `WholeStageTest`. The check `then-order` demanded the split, and now accepts that a refused stage waits whole.
