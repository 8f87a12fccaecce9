# Devices with crossed interlocks wait for each other after a plain pause

**Found by.** An independent test of the fixes to restores, on real processes.

**Showed.** After a pause and `resume --yes` with their gateway down, two devices whose interlocks cross did not join. A `safety` transaction of two stages aborted, which 0.4.0 committed.

**Cause.** Devices that were not compared may differ from the store, so [neither may move first](bug-unguarded-resume.md). Nothing compares them once the building has resumed.

**Open.** A waiting device would have to be compared when it asks to join. Until then, give one of them a value that is safe in all its interlocks.

**Test.** `InterlockEditsTest.devicesWithCrossedInterlocksThatWereUnheardInAPauseJoinOnTheirReturn`, an expected failure.
