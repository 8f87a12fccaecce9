# The time to raise a match's alarms grows by the square of its names

**Found** in a trial of 0.5.0 on real processes.

**Shows.** A `safety` rule with 1,000 names in one match took 48 to 56 s of processor time. The same alarms from twenty rules took 8 s.

**Cause,** by reading. Each firing sets off reviews in which `MatchNames.look` solves the whole match again, and each commit logs all other signatures.

**Test.** `HiddenCapsTest#theWorkOfRaisingNamesDoesNotGrowByTheirSquare`, expected to fail.
