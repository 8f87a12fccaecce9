# A stale vote is reported as younger than it was

**Found by** soak seed 10114484, which fails `fresh-votes` in 0.4.0. A reading had been false for 2,562 ms at the commit, and
the vote was reported as 2,387 ms old.

**Cause.** The proposer's date had jumped 2 s ahead: the record has the attempt begin at 7,184 ms, and a device lock for it at
5,192 ms. The next leader had been paused, and saw the entry only just before it committed. `SteadyClock.sinceUs` then has
only the two dates to go by, so the wait came out 2 s short. With a larger jump no stale vote is reported at all. The test gets
the same from a power cut of all coordinators, during which their dates are put right.

The first guess, that the age omits a message's wait between two buildings, was wrong.

**A first fix** added the dates' forward jumps to the wait. It could not see a date that was ahead from before the last snapshot or outage (seed 86000335).

**Fix.** The date proves no duration, so [an age that no running clock has bounded is unknown](../../decisions/replication/measured-time.md), and the answer and the record say so.

**Test.** `MisdatedVoteTest`.
