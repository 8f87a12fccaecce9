# A new leader forgets what has been wasted (open)

**How it showed.** A client repeats a request that cannot meet its deadline, and the leader is killed once a minute. In ten minutes a latch spends half a day's allowance, where a quarter is allowed in an hour.

**Cause.** Waste is estimated by the leader and not logged, so each new one allows another tenth of a day.

**Tried.** Nothing. The device cannot tell a read that committed from one that failed, so the estimate would have to go in the log.

**Test.** `PacingLimitsTest.wasteIsLimitedThoughLeadersChange` is expected to fail.
