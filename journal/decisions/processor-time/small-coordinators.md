# The campus on two cores

**The problem.** The busiest of three coordinators with 2 cores and 2 GiB took 1.42 cores at the peak, and the aim is under 1.
Of a profile's samples, 47% were on the shards' threads, 25% on the sockets', 13% in syncing and 12% in the collector.

Each row adds to the last kept one. `benchmarks/scenario FOLDER --small-coordinators`, 15 to 30 s scored, with no violations.
The machine's host changed between rows, and the same work took up to a fifth more on a slow one, so small steps prove little.

| change | busiest, cores | p50 / p99 ms |
|---|---|---|
| `7586db9`, on a shared machine with a profiler | 1.42 | 89 / 350 |
| Entries proposed on a 4 ms beat (`7d7a443`), likewise | 1.52 | 95 / 364 |
| The [cheaper steps](../overload/busy-leader.md) of `415ef62`, on a quiet machine from here on | 1.25 | 85 / 339 |
| One loop in place of two: **lost** | 1.31 | 91 / 641 |
| One loop, and naps of 600 µs in place of 200 | 1.06 | 88 / 345 |
| Two loops, those naps and 600 MB of young heap: **lost**, for its pauses of 70 to 157 ms | 1.10 | 87 / 342 |
| Naps of 1 ms, and zeros ahead of the log (`a93f591`) | 1.01 | 92 / 349 |
| Naps of 700 µs, and syncs 2 ms apart (`d87ae32`), on a starved host | 1.23 | 94 / 357 |
| Naps of 1 ms again (`1fbbd27`), three seeds | 1.02, 0.95, 1.07 | 92 / 331, 93 / 334, 94 / 380 |
| A pause goal of 40 ms and survivors copied once (the options of `f10a6fc`), the same seeds, alternately | **0.94, 0.96, 0.90** | 91 / 335, 93 / 338, 91 / 344 |

The variants that lost were options in a throwaway build, so no commit has them.

- **Wrong guess:** that the beat would be most of it. Syncing fell from 0.65 to 0.49 of a core over the three nodes, and the total
  did not move. Waking threads cost more than the messages did.
- **Zeros ahead of the log** halve a sync, which then has no new length to record: 490 and 330 µs became 230 and 175. But the log
  then synced more often, and took as much as before. Only with the spacing did it fall, from 0.39 to 0.24.
- **The price** of long naps and spaced syncs is about 7 ms of the median wait, so only nodes with at most 4 cores use them.
- A follower no longer flushes the run's record after each entry, since it tells nobody anything.
