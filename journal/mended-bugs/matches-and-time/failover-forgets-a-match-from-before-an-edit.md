# A new leader forgets that a match began before an edit

**Found by** adding a failover to [the case of seed 96200904](lasting-match-forgets-its-edit.md).

**Shows.** A match of a `when for` rule begins while its sensor is unheard, and the rule is edited. The readings arrive, the leader changes, and the match ends before its time has passed since the edit.
It had lasted long enough in the room, and has no record.

**Cause,** by reading. The reading's own time is in `MatchTimeline.ownTimesUs`, which is not logged. The next leader sees a match that began at the edit and was too short.

**Fix.** [A timeline keeps true times across an edit](../../decisions/rules/true-times-across-an-edit.md).

**Test.** `PausedTimersTest#aMatchFromBeforeAnEditIsOnRecordThoughItEndsUnderTheNextLeader`, which failed before.
