# A stale vote is reported as younger than it was

**Found by** soak seed 10114484, which fails `fresh-votes` in 0.4.0. A reading had been false for 2,562 ms at the commit, and
the vote was reported as 2,387 ms old.

**Cause.** The proposer's date had jumped 2 s ahead: the record has the attempt begin at 7,184 ms, and a device lock for it at
5,192 ms. The next leader had been paused, and saw the entry only just before it committed. `SteadyClock.sinceUs` then has
only the two dates to go by, so the wait came out 2 s short. With a larger jump no stale vote is reported at all. The test gets
the same from a power cut of all coordinators, during which their dates are put right.

The first guess, that the age omits a message's wait between two buildings, was wrong.

**Fix.** Each entry has both clocks, so the log shows where the date jumped forward. A replica that has not seen the wait itself adds those jumps to it.
It also reports every such commit, however short the dates make its wait, and the text says that the age goes by the date and may be more.

**Still open.** A date that was ahead from before the last snapshot or outage shows no jump. A snapshot could carry the jumps, but in an outage one cannot be told from the outage's length. To a replica that has restarted, an entry that waited 6 s under a date
that was always 2 s ahead looks like one that waited 4 s. The commit is reported in both runs, and only the number can be too low.

**Cost.** After a date was rightly set forward, the age is too high by as much. No format changes.

**Test.** `MisdatedVoteTest`, with an expected failure for dates that went ahead in an earlier outage.
