# A new leader forgot what had been wasted

**How it showed.** A client repeated a request that could not meet its deadline, and the leader was killed once a minute. In ten minutes a latch spent half a day's allowance, where a quarter is allowed in an hour.

**Found by.** The work on the fix for [long-lockout](long-lockout.md).

**Cause.** Waste is estimated by the leader, since a device cannot tell a read that committed from one that failed. It was not logged, so each new leader allowed another tenth of a day.

**Fix.** The fact `Booked` has a device's waste and its last 32 failing causes. It is logged at most once a second while they change, from cluster version 3. A new leader paces by it.
What a rule's trouble was is not logged, so such a rule has one more round, which shows the trouble again and counts against it.

**Cost.** A new kind of fact, which earlier builds of 0.3.0 cannot apply, and a record in the snapshot for each device that has had waste. A leader's last second, waste below 0.002 of a day, and the round that the failover itself aborts are not booked.

**Test.** `PacingLimitsTest.wasteIsLimitedThoughLeadersChange`, and the one after it for a rule that keeps giving way.
