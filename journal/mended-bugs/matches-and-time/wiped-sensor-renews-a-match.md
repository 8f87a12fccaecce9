# A wiped sensor's first reading passes for a new match

**Found** by `soak` seeds 83000159, 83002225 and 83002891, through the check `safety-stands`.

**Showed.** A room met a rule before a `safety` put. Its sensor lost its memory, and gave the reading only when it had joined again, after the put. The rule then undid that put.

**Cause.** A device's first reading after a join is dated by its taking, though the room may have been so for long.

**Fix.** A match or a value that comes with the first readings after a blind time counts from when the sensor was last heard. A first version looked for the blind step in the timeline, which had already forgotten it.
`LineHistory` now keeps that time itself, but only in memory: a failover between a device's join and its first reading loses it.

**Cost.** A match that really began between the put and the sensor's return is superseded too, with a record. No format changes.

**Test.** `OlderThanSafetyTest#aReadingThatAWipedSensorGivesAgainMakesNoNewerMatch` failed before.
