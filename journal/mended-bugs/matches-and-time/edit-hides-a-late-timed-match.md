# An edit hides a timed match whose readings come late

**Found by** the tester of the fixes to firing, with `soak --rooms` seed 84100076, and then on real processes. 0.4.0 has it too.

**Showed.** While a gateway was down, a reading fitted a `safety` rule's `when for 3s` for 6 s, and the rule's deadline was edited. When the readings came, the history had no `missed` attempt.

**Cause.** An edited rule's steps begin at the edit. Older readings are put just after it, a microsecond apart, so the match seemed too short.

**Fix.** Such steps keep their own times, as those behind a guessed time do. If these span the timer, the rule "may have missed" a match.

**A change of leader** before the readings came lost the edit's time at first, so a rule on several bags still had no record. Its logged past now holds that time, from cluster version 5.

**Cost.** A new rule can have such a record for readings from before it existed.

**Tests.** `PausedTimersTest` and the case `edit-hides-a-late-timed-match`.
