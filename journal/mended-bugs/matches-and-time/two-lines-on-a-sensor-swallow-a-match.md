# A rule with two lines on one sensor did not fire for its next match

**Found by.** A sweep of the seeded simulation, in seeds 9401070 and 9401109. It was in no release.

**Showed.** A `safety` rule had an `rd all` and another line over the same sensor. The sensor broke the `rd all` for 4 s, and the rule never fired again.

**Cause.** The past of a line without variables keeps one tuple for as long as any fits. To judge a moment, the tuples of all lines on a bag are pooled. So an old reading that the wider line had kept
still met the narrower one, and the break seemed never to have been. Since late readings [can give a fired match back](late-handover-splits-a-match.md), that swallowed the next match.

**Fix.** A line that shares its bag with another notes each change of its tuple.

**Cost.** Such rules log a step for each reading [that a line can tell from the last](band-on-a-busy-sensor-forgets-a-match.md).

**Test.** `TwoLinesOnOneSensorTest`, which fails without the fix.
