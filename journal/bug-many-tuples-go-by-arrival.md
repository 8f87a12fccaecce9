# A line that many tuples fit goes by the order of arrival

**Found by.** The author of [the timeline](match-timeline.md), as a limit of it.

**Shows.** A `safety` rule joins a reading with a store bag. The reading fits one tuple for 2 s, and is heard only after that tuple has been taken. Among 16 tuples the match is on record. Among 20 it is not.

**Cause.** A step of `LineHistory` keeps at most 16 tuples. Beyond that it keeps only whether the whole rule matched, so a late reading cannot be set beside them.

**Still open.** `CrowdedLineTest` has the expected failure.
