# A proof needed `operator` on its sensor

**Found** in a trial of 0.5.0 on real processes.

**Showed.** A token that was `viewer` of a sensor got 403 for a transaction that only waited for its proof.

**Cause.** `ScopedRequests.requireLines` takes only `rd` and `none` lines for reads, and a `Line.Proof` is neither.

**Fix.** A proof counts as a read.

**Cost.** None.

**Test.** `RouteScopesTest#aProofNeedsOnlyTheRightToSeeItsSensor`.
