# `cluster-down` takes seven seconds

**Found by** an independent test on real processes. The bug is open.

**Showed.** With the coordinator frozen, the webhook posted `cluster-down` after 6.7 to 7.5 s, in each of 11 tries. The manual
says 5 s.

**Suspected cause,** by reading. `Failover.runOnAny` looks at its patience only between tries of 3 s, so it takes two. The post
then waits for its own thread's next second.

**Test.** `checks/bugs/run cluster-down-takes-seven-seconds` is expected to show it.
