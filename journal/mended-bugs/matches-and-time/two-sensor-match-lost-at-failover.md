# A match of several sensors had no record if their late readings reached two leaders

**Found by.** The author of the fix for [two-sensor-match-lost](two-sensor-match-lost.md).

**How it showed.** One leader logged a hood's readings, and the next the smoke that had overlapped them. A `safety` rule raised "may have missed a match", but no rule got its attempt.

**Cause.** The past of each line was in the leader's memory.

**Fix.** `Hindsight` logs each new step of a line, and the matches that it has recorded, with the change that caused them (`RulePast`, cluster version 3). A new leader goes on from those.
They are forgotten after an outage of the whole shard, when its clock has missed an unknown time and a late reading cannot be set beside them. A `safety` rule then raises the alarm as before.

**Cost.** One fact each time that a line of a rule on several bags begins or ceases to be met, or gets a new value for a variable, and up to 64 steps a line in snapshots. Neither was measured.

**Tests.** `LateReadingsTest`.
