# An overloaded leader discarded a good press

A trial of 0.5.0 on real processes found it. A key was turned 3 s before a press. The leader read the press first, and discarded it as early.

Reports that wait are read newest first, and a change counted from when it was read. So either order failed, and so did a leader that was merely paused.

The reports of a rule that discards never wait, and a reading counts from when it was taken. An event whose lines are not met stays on trial for as long again as it came late, in case an older reading was held up with it. The cost is that such a discard is recorded that much later, at most 4 s.

`EventDatesTest#aLeaderWithoutTimeKeepsAKeyBeforeItsPress` and `#aKeyAndThenAPressThatAreHeardTogetherCount` show it. The design is in [the dates and order of events](../../decisions/rules/dates-and-order-of-events.md).
