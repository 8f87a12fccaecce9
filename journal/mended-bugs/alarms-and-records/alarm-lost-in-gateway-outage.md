# A fridge that was warm during a gateway's outage raised nothing

**Showed.** A `when for 1m` rule with an `alarm` line matched for three minutes while its gateway was off. The history had a `missed` attempt, but no alarm opened unless the rule was `safety`.

**Cause.** Priority was taken for "somebody must be told". It only says who goes first.

**Fix.** A match that ends without a commit, or may have, raises `missed` if its rule is `safety` or has an `alarm` line.

**Not chosen.** Raising the rule's own text late. That says that a transaction committed, and its values may come from lines that never ran.

**Test.** `TimedMissTest.aMissedMatchOfARuleWithAnAlarmLineRaisesAnAlarmAtAnyPriority`.
