# A slow log aged a vote past two seconds

**Found by.** The authors of the fixes for [sensor-offers-are-not-paced](../batteries/sensor-offers-are-not-paced.md), in simulation.

**Showed.** With 330 ms each way between coordinators, a commit moved two valves on a reading that had been contradicted for 2,405 ms. At 340 ms it was 2,054 ms. `fresh-votes` allows 2,000.

**Cause.** The leader judges a vote's age when it proposes the commit. It allowed for the log by the age of its oldest open entry, which is zero whenever the log is idle, however slow that is. It also never allowed more than a second.

**Fix.** `CommitTimes` keeps how long this leader's entries took, from when each was due to be proposed, so distance, disks and a busy leader all count. The allowance is the slowest of the last 2 to 4 s,
up to a second, and never less than the latest or than the oldest open entry. Behind an open entry it is up to two trips. A new leader decides nothing on a sensor's vote until it has timed an entry.
If under 0.3 s would be left for the vote, the round wakes nobody, waits, and at its deadline says that the log is too slow.

**What no fix can reach.** A log that stalls after the commit has entered it. The entry may be on other disks already, so the leader cannot take it back, and a second entry to confirm it could stall likewise.

**Cost.** A rule that copies a reading to another building, where it changes every second, committed 54 times in five minutes at a round trip of 500 ms and now does 40 times. At 560 and 600 ms it committed 55 and 45 times, and now does once.
Up to 400 ms it does as well as before. A reading that lasts is still followed. No rule on a sensor commits while a log takes over 1.6 s.

**Tests.** `SlowCommitTest`, and `PacingLimitsTest.aRestlessSensorsVotesAreFreshAtTheCommitWhateverTheRoundTrip`.

## What is left is a limit, and is reported

Seeds 9500364 and 9521894 of the seeded simulation have votes that were 6.1 and 4.4 s stale. In both, one coordinator had an empty or old disk and another was killed while the transaction was under way, and the commit came with a later leader.
That fits the case above, though the record does not show when the entry was proposed.

Every protocol has a gap between its last check and its durable point, and the tuple stays locked at the device throughout. So the 2 s are now promised as of the proposal, and the rest is reported.
A commit logs the age of its oldest vote. When its entry commits, the leader adds the wait, and over 2 s logs a `StaleVote`, an action and, for `safety`, an alarm.

Both seeds had their commit from a later leader, which must know what its predecessor never saw committed. Each entry says how many before it were uncommitted, and a replica keeps the commits that it
saw late until an entry shows that their leader saw them too.

| not chosen | why |
|---|---|
| A new leader judges the last few seconds of the log, as it does for `overdue`. | After a power cut it would report every prompt commit of those seconds. |
| Each replica writes the age into the outcome as it applies it. | Replicas would give different histories, and a replay a third. |
| Hold each outcome back until the next entry has dated it. | It puts a second commit into every wait. |

So a rule's outcome in the stream and history keeps the age at the proposal, and the action beside it has the age at the commit. A cluster that is being upgraded reports nothing.

**Tests.** `StaleVoteTest`, under one leader and across a change. `fresh-votes` no longer excuses a stalled log without the report.
