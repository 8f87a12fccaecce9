# `replay` missed what a rule stores, and when an alarm comes

**Found by.** An independent test of the operator's tools.

**Showed.** An edit made a rule order 90 filters instead of 10, or delayed an alarm. `replay` said "They would have done the same."

**Cause.** It compared the outputs' courses, but only counted commits and alarms.

**Fix.** Where a rule commits equally often, `StoredChanges` compares each commit's tuples and alarms, and their times. A limit alarm's time is compared too.

**Cost.** A replay keeps a line of text for each commit.

**Tests.** `ReplayTest#anotherTupleInAStoreBagDiffers`, `ReplayTest#anAlarmThatComesLaterDiffers`, and the case `replay-misses-what-a-rule-stores`.
