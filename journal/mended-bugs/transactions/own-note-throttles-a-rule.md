# A rule that wrote a note beside what it reads was throttled as a loop

**Found by.** A tester of the core, on real processes.

**Showed.** A `safety` rule read a sensor and a mode, and noted the last speed in the mode's bag. After 32 readings it raised `throttled`, and a new reading soon took 17 s. A rule that put "done" into its queue of jobs was slowed likewise.

**Cause.** Any put into a bag of its `when` counted as setting a rule off, and the count was cleared only when the match ended.

**Fix.** `LoopSense` counts a change only if a line can notice it: a new tuple that fits, or the last that a `none` fits being taken. To swap one tuple that fits for another is nothing to an `rd` that passes no value on.
Firings must have fed each `get` line, not each bag. And a match that has fired and is not due again clears the count.

**Cost.** The tuples that a firing puts into a watched bag are tested against its watchers' lines.

**Test.** `FalseLoopTest`.
