# A coordinator with a hung disk counted as a spare

**Found by.** A tester of the operator's tools, on real processes.

**Showed.** One follower's syncs did not return. `status` still said "1 more failure" and "safe to restart". Restarting another node then stopped the building. With no second fault, `apply` and `token create` waited for ever.

**Cause.** A member counted as ready while it answered and was within 2,000 entries, however long its disk had stood still. The catalog waited for every node that was up to store each directory.

**Fix.** A node watches its own disk, and says in its heartbeat when no write has ended for 5 s. The margin, the status and the catalog then take it for down, and it hands over what it leads.
Judging each member by its durable index in the leader was rejected: that misses the leader's own disk, and the catalog's wait.

**Cost.** None measured. A disk that stalls for over 5 s now costs a hand-over.

**Test.** `HungDiskTest`.
