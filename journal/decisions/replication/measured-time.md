# A time is measured, or unknown

**Problem.** A replica dated each entry by when it read it, and took that for the leader's time. That is only a lower bound. paused-replica-loses-time (soak seed 86002687): a replica read a whole term from its socket after a pause,
led with a clock 2 s behind, and logged no outage, so two holds ended late. With no clock at all, a vote's age came from the dates, and was too low if those were wrong ([vote-age-told-too-low](../../mended-bugs/transactions/vote-age-told-too-low.md), seed 86000335).

| option | verdict |
|---|---|
| Notice a standstill with a timer, and doubt entries for 200 ms after it | A sketch mended the seed. It has two thresholds, and misses an entry that was held up in the network. |
| Compare the entry's date with the replica's | Every failover under a wrong date would be an outage. |
| Pass on an upper bound with each entry's age | Designed, not built. A bound for one entry says nothing of an earlier one, so each would need its own. |
| **Bound the leader's clock by a round trip** | Chosen. |

**Design.** A follower stamps each report. The leader returns the stamp with what its steady clock showed when it read it. That is an upper bound, however long the answer then lies unread. No clock gains on real time, so it holds for later terms too.
A replica thus has an interval. At a takeover, one of up to half a second is logged as `may_have_lost_us`, by which events age. A wider one, or none, is an outage, with all that outages already do. The half second only chooses between two safe ways of saying so.
`dateAheadUs`, `LEAST_JUMP_US` and the flag `keptUp` are gone. A leader of 0.4.1 sends no bound, and is trusted as before.

**Unknown ages** are the greatest number, with `vote_age_unknown` beside it. A null was passed over: a client that tests `vote_age_ms > 2000` would have broken, or taken the unsafe side. It also needs no new logged field.

**Written and taken out.** A jump of the date voided the bounds, for suspended machines. The steady clock now counts a suspension itself.

**Cost.** About 30 bytes in each append and report, and 3 in each sample. It was not timed.

## What else it found

| finding | cause | now |
|---|---|---|
| A replica's copy could run ahead | It only ever took the greater of two readings, so a faster crystal gained for a whole term, and timers would end early after a failover. By reading. | The upper bound sets it back. |
| Seed 77310604: a vote of 4.8 s went unreported | A commit waited in a slow log, and an operator's order then dismissed its leader. That order's entry passed for the leader's word that it had seen all before it in time. | Only a working leader's entry says so. Inherited reports are also in the new leader's first entry. |
| An event taken 0.12 s after its expiry, just after a failover | Two causes fit. The new leader's clock is behind by its last entry's delay. And its session has no quick round trip yet, so it dates a sample late. The second was reproduced, with a link of 300 ms. | Events age by the time lost, and expire by the earliest date that their sample may have (`unsure_ms`). |
| A commit that is proposed just before a stall takes an expired event | Reproduced. As with [a vote](../../mended-bugs/transactions/slow-log-ages-a-vote.md), an entry cannot be taken back. | The home leaves time for its usual commit, and one that outlasts its event all the same is a `stale-vote`. |
| Excursions of 1.5 s raised a limit with a delay of 2 s | Reproduced in 5 of 8 seeds. A gateway that stands still for under 1.5 s dates the frames that waited by when it reads them. | See below. |
| A trend of 100 ms holds had three false values and lacked one | **Not reproduced:** 60 seeds of 40 such holds, each with the leader or the gateway frozen for up to 2 s. Every trend had just the values that the fan took. | That test stays. The original record was not kept. |

**The short excursion is in part a limit.** In one run the reading that ends it was sent at 1.5 s and lay 0.7 s in a frozen gateway. In the other it was sent at 2.2 s, just as the gateway woke. The frames are the same bytes and are read at the same time,
and the second run needs its alarm. So the alarm is raised, and says that the excursion may have been shorter. A gateway looks at its clock five times a second to know, so a standstill of under a quarter of a second can pass unseen.
Dropping such frames, as after a longer standstill, would get true ages, but would hold a smoke report back for seconds after every brief stall. 60 seeds now have no alarm without those words.

**Tests.** `SteadyClockTest`, `FrozenNodesTest` (`-Drouse.frozen.seeds=N`), `MisdatedVoteTest`, `LateDecisionTest`, `SlowCommitTest`, `SeededTrendsTest`.
