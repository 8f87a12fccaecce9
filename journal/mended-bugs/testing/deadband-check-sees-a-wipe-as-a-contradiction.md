# `fresh-votes` took a sample within the deadband for a contradiction

**Found by.** The seeded simulation, seed 9525849. It is a fault of the check.

**Showed.** A sensor with a deadband of 1 showed 7, and rightly ignored a sample of 6. A rule committed on the 7. The device was then wiped, and published the 6. The check called the vote 4 s stale.

**Cause.** The check looks ahead for readings that were taken before the sample and published after it. It took the new life's reading for one, since that has the same row of stimuli.

**Fix.** It looks ahead only within one life of the device.

**Test.** `FailingSeedsTest.aSampleThatADeadbandHidStaysHiddenThoughItsDeviceIsWipedLater`.

**Checked independently,** by reading. It is slightly looser than before: a sample that was hidden before a wipe stays excused after the new life has published it.
