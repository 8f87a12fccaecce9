# An edit shuffled one sensor's late readings, and made a false miss

**Found by** `soak --rooms` seed 96200510, which failed `no-false-miss`. The product was wrong.

**Shows.** A rule reads two points of one sensor, and is edited while that is unheard. The late readings hold one match, and two were recorded as `missed`.

**Cause.** Readings from before an edit are put just after it, each a microsecond after the last step of its own line. So the third step of one line stood beside the third of the other, whenever they really were.

**Fix.** Such a reading goes after the last step of every line on its bag. [Readings of two sensors are still lined up wrongly](edit-lines-up-two-late-sensors.md).

**Test.** `PausedTimersTest#readingsOfTwoPointsFromBeforeAnEditKeepTheirOrder`, which failed before.
