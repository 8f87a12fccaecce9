# A match from before an edit had no record if it outlasted its late reading

**Found by** `soak --rooms` seed 96200904, which failed `no-silent-miss`. The product was wrong.

**Shows.** A jammed sensor comes to fit a `when for 10s` rule at 12 s. The rule is edited at 33 s, the readings arrive at 38 s, and the match ends at 42 s.
It lasted 30 s, but under 10 s since the edit, so it does not fire. It had no record either.

**Cause.** A reading from before an edit is put just after it, and `MatchTimeline` notes its own time. That note gives such a match its `may_have_missed`.
It goes with the step. While the match lasted nothing asked for that step, so a newer reading made the timeline forget it.

**Fix.** `MissRecorder` keeps the steps of an unsettled timed match that began before its rule. [A change of leader still loses the note](failover-forgets-a-match-from-before-an-edit.md).

**Test.** `PausedTimersTest#aMatchFromBeforeAnEditIsOnRecordThoughItEndsOnlyAfterItsReadingHasCome`, which failed before.
