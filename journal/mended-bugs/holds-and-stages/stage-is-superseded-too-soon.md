# A later stage was superseded while it still kept its point

**Found by.** A sweep of the seeded simulation.

**Showed.** In seed 9103497 a rule's commit took the point of a part that waited after `then`, 18 s after that part's commit. The docs promise 25 s.

**Cause.** The check was right. The shard counted the 25 s from the time in the decision's fact, which is when it was proposed. That entry then waited 8 s for a majority.
[Holds](hold-counted-from-proposal.md) once had the same fault.

**Fix.** A waiting part keeps its point until it is dated. The leader notes when it has seen the commit take effect, and logs that as `StagesDated` if a part still waits a second later.
A new leader dates what is undated by its own first commit. The fact belongs to cluster version 3, so until the cluster has that, the time counts as before.

**Not chosen.** Counting from when each replica applied the entry needs no fact. But a replica that restarts applies old entries again, and would keep the point for another 25 s.

**Cost.** One fact for each commit whose later stage waits for over a second. A change of leader within that second adds its length to the 25 s.

**Tests.** `KeptPointTest`. Without the fix its point is taken after 17 s. `FailingSeedsTest` keeps the seed.
