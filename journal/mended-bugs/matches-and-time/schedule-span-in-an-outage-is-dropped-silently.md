# A schedule's span in an outage left no record

**Found by.** An independent test of schedules, on real processes.

**Showed.** A `safety` rule on a span of one minute got no firing, no `missed` and no alarm when its coordinator was down for 64 s.

**Cause.** A schedule was worked out for the present only. A pause and a step of the clock did the same. And an outage from within one span into the next joined their matches, so the second never fired.

**Fix.** `ClockBag` already went over the lost minutes for rules on `clock`. It now stops at each turn of a schedule too, and `PassedSpans` shows rules that value in place of the bag's until the bag has caught up. The matches begin and end as any others do, and no rule fires on such a value. Another building's copy is not replayed: its rules are told, and record that they may have missed a match.

**Passed over.** Committing each lost value in turn. A door could then open for hours that are over.

**Cost.** One new logged field. As for the clock, at most 64 turns of a schedule are gone over. A rule that also reads a sensor can get two records of doubt for one span.

**Test.** `PassedSpanTest`, for an outage, a pause and a step.
