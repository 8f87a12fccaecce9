# A rule with `then` falls behind its events

**Found by.** [The independent check](independent-check.md), with a round trip of 100 ms between coordinators.

**Shows.** In simulation, a rule gets three events a second for 20 s, and commands a device in each of two buildings. With one stage it keeps up. With two it commits about once a second, and the last event waits 32 s.
Two stages in one building keep up at that rate.

**Cause.** Each firing waits for all stages of the one before.

**Still open.** `StagedRuleRateTest` has the expected failure.
