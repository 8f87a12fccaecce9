# A restore shows a backup's reading for a tick

**Found by.** An existing simulation test, once other work had moved its timing.

**Showed.** The trend of a sensor at 999 had 777 for 100 ms.

**Cause.** A pause's gap begins with the next tick, and the backup was loaded in the tick of the pause.

**Fix.** A sensor's value that changes during a pause is dated to the next tick too.

**Tests.** `SeededTrendsTest.aRestoreShowsNoReadingOfTheBackupThatTheSensorNoLongerHas`.
