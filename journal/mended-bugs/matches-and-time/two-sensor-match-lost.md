# Late readings of two sensors lost a match, or made one up

**Found by.** The review of 0.2.0.

**Showed.** Two sensors were true together during an outage, and nothing was recorded. Two that never overlapped raised `missed`.

**Cause.** Each device's backlog arrives in a bunch, and rules saw only the order of arrival.

**Fix.** `Hindsight` keeps the last 64 changes of each line, by when they were taken, in other buildings too. It records a match that the bags never showed, and drops the record of one that never was. In doubt a match counts.

That past was at first only in the leader's memory: see [two-sensor-match-lost-at-failover](two-sensor-match-lost-at-failover.md).

**Cost.** One more search of each line at every review of a rule on several bags, and the memory for its past. Neither was measured.

**Tests.** `LateReadingsTest`.
