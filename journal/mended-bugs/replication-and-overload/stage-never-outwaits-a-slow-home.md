# A stage never outwaits a slow home

**Found by.** Seed 84 of `OvertakenByExemptTest`'s race, with the check `then-order`. Seeds 0 to 83 pass.

**Shows.** All that coordinators send to the home's shard is 2.03 s late for good. A stage with a device in each of two buildings is tried every 2.05 s to the end of the run.
Each attempt ends `unreachable`, and names the home's own lamp, whose jam ended in the first seconds. The first stage stands, and the second never follows.

**Cause.** There were two limits, and either was enough. Every attempt had 2 s, since one that only waited counted as no failure. And each round gave up on the other shard after
450 ms and three round trips of the *connection*, which was quick. The lamp was named only because a shard's silence names no bag.

**Wrong guess.** That the short deadline was all. Counting those attempts as failures gave them 10 s, in which twenty rounds each gave up after 450 ms.

**Fix.** An attempt that ends on a shard's silence doubles the next one's deadline, up to 25 s, and a stage's round waits for a shard for half of the time that it has left.
Other transactions still let go after 450 ms: they can abort, and a stage cannot. `SlowHomeTest` tries delays of 0.6 to 8 s. Beyond about 10 s no attempt fits into the 25 s that a lock allows.
