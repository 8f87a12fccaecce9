# Late readings of two sensors lost a match, or made one up

**Showed.** Two sensors were true together during an outage, and nothing was recorded. Two that never overlapped raised `missed`.

**Cause.** Each device's backlog arrives in a bunch, and rules saw only the order of arrival.

**Fix.** `Hindsight` keeps the last 64 changes of each line, by when they were taken, in other buildings too. It records a match that the bags never showed, and drops the record of one that never was. In doubt a match counts.

**Still open**, as `two-sensor-match-lost-at-failover`. That past is in the leader's memory. If one device's readings were logged by an earlier leader than the other's, a `safety` rule raises "may have missed a match", but no rule gets its attempt. It would have to be part of the replicated state, and there was no time for that.

**Cost.** One more search of each line at every review of a rule on several bags, and the memory for its past. Neither was measured.

**Tests.** `LateReadingsTest`, where the open part is an expected failure.
