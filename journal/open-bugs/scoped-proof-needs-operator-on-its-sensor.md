# A proof needed `operator` on its sensor

**Found** in a trial of 0.5.0 on real processes.

**Shows.** A token that was `viewer` of a sensor got 403 for a transaction that only waited for its proof.

**Cause,** by reading. `ScopedRequests.requireLines` takes only `rd` and `none` lines for reads, and a `Line.Proof` is neither.

**Test.** `RouteScopesTest#aProofNeedsOnlyTheRightToSeeItsSensor`, expected to fail.
