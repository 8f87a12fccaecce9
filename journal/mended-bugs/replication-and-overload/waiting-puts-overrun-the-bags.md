# Waiting puts overran the bags

**Found by** a trial of 0.5.0 on real processes.

**Showed.** 200 batches of large tuples waited for one proof. When it came, the coordinator ran out of memory, or its bags left `safety` no room.

**Cause.** What was owed counted against no limit, so each commit found the same free room.

**Fix.** Owed parts count from their commit. See [the decision](../../decisions/holds-and-stages/room-for-owed-work.md).

**Cost.** In a building whose bags are full, lesser work with `then` or `if able` is refused once 256 KiB are owed.

**Tests.** `HeapLimitsTest#putsThatWaitAreChargedAtTheirCommit`, `#fullBagsLetOnlySoManyCommandsWait`.
