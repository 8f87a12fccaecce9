# A line that many tuples fit goes by the order of arrival

**Found by.** The author of [the timeline](../../decisions/rules/match-timeline.md), as a limit of it.

**Shows.** A `safety` rule joins a reading with a store bag. The reading fits one tuple for 2 s, and is heard only after that tuple has been taken. Among 16 tuples the match is on record. Among 20 it is not.

**Cause.** A step of `LineHistory` kept at most 16 tuples. Beyond that it kept only whether the whole rule matched, so a late reading could not be set beside them.

The same cause made a rule commit twice, unmarked, when a late reading had handed its match to another tuple.

**Fix.** A step keeps up to 512 tuples, if a line on another bag can come late. The log has such a step as a change to the one before, and a new leader undoes those changes from the bag as it stands (`LoggedSteps`).
Beyond 512 the order of arrival still counts, but not in silence (`CrowdedTimes`). If the bag changed over a second after a late reading, the rule records that it may have missed a match.
A commit for a match that began meanwhile is marked, and a timer counts from the arrival.

| passed over | why |
|---|---|
| Only the doubt, from 17 tuples on | A table of 20 rows is plain use, and a `safety` rule would call a person needlessly. |
| Logging every step whole | Each put to a queue would log the queue. |
| No bound | Each review lists the tuples that fit, so a long queue would slow its own rule. |

**Cost.** Such a rule lists up to 512 tuples at each review, and logs a step for each change among them. That was not measured. It needs cluster version 5.

**Test.** `CrowdedLineTest`, with 16 to 600 tuples, and with a failover.
