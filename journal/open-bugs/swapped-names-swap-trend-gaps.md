# Swapped names swap the gaps of their trends

**Found** in a trial of 0.5.0 on real processes.

**Shows.** A working fan and a dead one exchange names. The working fan's trend stays a gap, and the dead one's shows its last value as observed.

**Cause,** by reading. `TrendRecorder.changedWhole` looks again only at names that are new, and `Renames.carryOut` moves health with no `Diagnosed` fact.

**Test.** `SwappedTrendsTest`, expected to fail.
