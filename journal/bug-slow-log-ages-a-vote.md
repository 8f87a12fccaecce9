# A slow log aged a vote past two seconds

**Found by.** The authors of the fixes for [sensor-offers-are-not-paced](bug-sensor-offers-are-not-paced.md), in simulation.

**Showed.** With 330 ms each way between coordinators, a commit moved two valves on a reading that had been contradicted for 2,405 ms. At 340 ms it was 2,054 ms. `fresh-votes` allows 2,000.

**Cause.** The leader judges a vote's age when it proposes the commit. It allowed for the log by the age of its oldest open entry, which is zero whenever the log is idle, however slow that is. It also never allowed more than a second.

**Fix.** `CommitTimes` keeps how long this leader's entries took, from when each was due to be proposed, so distance, disks and a busy leader all count. The allowance is the slowest of the last 2 to 4 s,
up to a second, and never less than the latest or than the oldest open entry. Behind an open entry it is up to two trips. A new leader decides nothing on a sensor's vote until it has timed an entry.
If under 0.3 s would be left for the vote, the round wakes nobody, waits, and at its deadline says that the log is too slow.

**What no fix can reach.** A log that stalls after the commit has entered it. The entry may be on other disks already, so the leader cannot take it back, and a second entry to confirm it could stall likewise.

**Cost.** A rule that copies a reading to another building, where it changes every second, committed 54 times in five minutes at a round trip of 500 ms and now does 40 times. At 560 and 600 ms it committed 55 and 45 times, and now does once.
Up to 400 ms it does as well as before. A reading that lasts is still followed. No rule on a sensor commits while a log takes over 1.6 s.

**Tests.** `SlowCommitTest`, and `PacingLimitsTest.itsVotesAreFreshAtTheCommitWhateverTheRoundTrip`.

## Still open

Seeds 9500364 and 9521894 of the seeded simulation have votes that were 6.1 and 4.4 s stale. In both, one coordinator had an empty or old disk and another was killed while the transaction was under way, and the commit came with a later leader.
That fits the case above, though the record does not show when the entry was proposed. `FailingSeedsTest.aVoteIsFreshThoughItsCommitWaitsInTheLog` is the expected failure.
