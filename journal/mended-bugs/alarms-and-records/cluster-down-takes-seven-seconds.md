# `cluster-down` takes seven seconds

**Found by** an independent test on real processes.

**Showed.** With the coordinator frozen, the webhook posted `cluster-down` after 6.7 to 7.5 s, in each of 11 tries. The manual
says 5 s.

**Cause.** `Failover.runOnAny` looks at its patience only between tries of 3 s, so it takes two. The post
then waits for its own thread's next second.

**Fix.** A timer of its own raises the alarm once no coordinator has answered for 5 s, and wakes the posting thread. A limit on the whole call was
passed over, since a call that has one answer may still wait for a frozen coordinator's. Four tries took 5.03 to 5.11 s.

**Test.** `checks/bugs/run cluster-down-takes-seven-seconds`.
