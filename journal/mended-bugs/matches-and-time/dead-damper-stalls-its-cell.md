# A dead damper stalled its whole cell

**Found by.** An independent test of [the search in short windows](../../open-bugs/windows-are-missed-in-a-busy-cell.md), which caused it. It is in no release.

**How it showed.** A `safety` rule needed a dead damper with no wake-up receiver and a period of 1 s. In that otherwise idle cell, a person's command to a healthy lamp aborted after 5 s as `unreachable`, and named the lamp. The next took 2.4 s.

**Cause.** `ShortWindows` held every lesser vote back for all 8 s of the search, which is longer than the usual deadline.

**Fix.** Each vote stands back for a second at most.

| A vote stands back for | Alarms of 10 s served, on 16 sites at the peak with no receivers and a period of 1 s |
|---|---|
| the whole search | 10 |
| 2 s | 9 |
| 1 s | 8 |
| no time | 7 |

**Cost.** Perhaps some of those alarms, though 16 sites can hardly tell the rows apart. Two seconds were passed over, since no vote may be older than that at a commit. A request with a deadline of about a second can still miss it during a search.

**Tests.** `BesideASafetySearchTest`, and the case `dead-damper-stalls-its-cell`.
