# The health system with held stages

**The question.** Later stages now keep their votes, and the leader's intake and the node's threads have changed. At full size, with clinics 40 ms from their leaders, where does the wait go now, and is every firing served?
One machine cannot say, since the simulated devices and gateways alone take 67 cores. The layout is [the smallest that carries it](health-system-at-scale.md).

## What came out

One calm run at `cf299f708`, seed 9311, `--ordered`, on 68 machines, with 12 ms between data centres and 40 ms to each site. **It was worse than [the last](where-the-time-goes.md), and it does not say why.**

- **Only 36 of its 49 slices were verified.** The seven large slices of clinics and the six largest hospitals ran out of time, since a new check took devices times commits. That is mended, but the record went with the machines.
- Those 36 served **375,414 of 385,462** firings. The last run served all but 356 of twice as many.
- **One check failed:** in a hospital that served 87% of its firings, a call button's event was not tried for 32 s (`no-match-forgotten`). That is [the open bug of a starved cluster](../open-bugs/gateway-overload.md). No check of safety failed.

| phase, until | p50 | p90 | p99 | last | typical | fastest 90% | slowest 1% of the served |
|---|---|---|---|---|---|---|---|
| report | 24 | 133 | 3,770 | 32,800 | 28 | 33 | **10,605** |
| wake | 40 | 113 | 531 | 4,870 | 47 | 47 | 660 |
| vote | 29 | 98 | 277 | 3,750 | 35 | 36 | 192 |
| log | 14 | 53 | 151 | 660 | 19 | 19 | 84 |
| deliver | 17 | 52 | 202 | 3,960 | 22 | 22 | 194 |
| then | 0 | 76 | 236 | 6,470 | 15 | 18 | 19 |
| whole wait | 170 | 582 | never | never | 166 | 175 | 11,755 |

The tail is now reports that wait for a leader, and no longer the second stage. The five best hospitals had a p99 of 387 to 417 ms, where the last run's best had 443. The one slice of clinics had a p50 of 230 and a p99 of 528, against 237 and 749 for all clinics before.

**The machines were slower.** Hosts took over a quarter of the time of 10 machines, and up to 61%. Most of the hospitals' coordinator machines were under 30% idle, against 46% before. Coordinators used 76 cores, against 75.
But the machines that lost no time to their hosts were busier too. So the new intake or the kept threads may do worse on four shared cores, and one run on other hosts cannot tell.

[Played in turns](health-system-in-turns.md) on the same machines, the two builds lose alike.

The cluster was held for 17 minutes and cost about 115 core-hours. Seven of those minutes went on the slow check.
