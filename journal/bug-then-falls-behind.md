# A rule with `then` falls behind its events

**Found by.** [The independent check](independent-check.md), with a round trip of 100 ms between coordinators.

**Shows.** In simulation, a rule gets three events a second for 20 s, and commands a device in each of two buildings. With one stage it keeps up. With two it commits about once a second, and the last event waits 32 s.
Two stages in one building keep up at that rate.

**Cause.** Each firing waits for all stages of the one before.

**Passed over.** By reading, one firing's stages take about eight round trips in a row, so no tuning reaches three a second. Firings would have to overlap, each promising the lamp
behind the one before. But then a firing's first stage passes the last one's second. With `put valve ?v; then; put pump ?v` and the events 1 and 0, the pump would start after the valve has shut.
That was not built: the wait is what keeps `then` in order.

**Still open.** `StagedRuleRateTest` has the expected failure.
