# Two matches may count as one when the break between them comes late or never

**Mended.** `MisjudgedRecordsTest` has the second case. Three soak seeds found it, and they had different causes.

| Seed | Check | Cause | State |
|---|---|---|---|
| 10110975 | `no-silent-miss` | A sensor's power cut lay between two matches, and all coordinators went down before either was served. The outage dropped the steps with no verdict on the first. | Mended: see [the silent misses](../matches-and-time/rooms-silent-miss.md). |
| 10113549 | `no-match-forgotten` | A locked sensor sent a match, a break and a match. The shard had them at 4,617 ms, and a `safety` command superseded the last at 4,801 ms. The sensor published them only at 5,165 ms, when it was unlocked. `RuleWatch` dates readings by their publication, so it sees a new match that nobody tried. | The rule was right. The check now allows for a match that was superseded before its publication. |
| 10113032 | `no-silent-miss` | The sensor published the break 0.8 ms before it was wiped, and rejoined with the old reading. | It passes in 0.4.0. Why is not known. |
