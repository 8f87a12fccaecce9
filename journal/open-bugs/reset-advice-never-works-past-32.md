# The advised reset never works past 32 latches

**Found** in a trial of 0.5.0 on real processes.

**Shows.** With 40 latches on one output, the first refusal names 32, the next the other 8, and the next the first 32 again.

**Cause,** by reading. `LatchClause.objection` cuts the list at `MOST_TOLD`, leaves out those already named, and words it as the whole line.

**Test.** `HiddenCapsTest#theAdvisedLineResetsFortyLatches`, expected to fail.
