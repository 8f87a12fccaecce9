# Disks filled with no warning

**Showed.** With every disk 99% full, no status, alarm, metric or log said so. 85 transactions later all three coordinators had stopped. They hold the same data, so equal disks fill together.

**Fix.** Each coordinator measures its disk every 5 s, off its loops, and puts the figure in its heartbeat. There are two kinds of alarm, so that the second calls a person although the first was acknowledged.

| passed over | why |
|---|---|
| A share alone | A fifth of a shared disk of 10 TB is no reason to call anyone. |
| Bytes alone | A small machine would be low from its first day. |
| Raise it in the cluster's first building, as for certificates | That building's leader may be at the other end of a line that is down. |
| Put the free bytes in the alarm's text | The alarm is logged, so it would be written again and again to the disk that it warns of. |
| Delete the oldest history when space is short | The history is still the only record of people's commands and of `safety` firings. It may give way only once those are kept apart. |

**Tests.** `NodeAlarmsTest`.
