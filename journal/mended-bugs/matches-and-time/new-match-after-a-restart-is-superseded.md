# A match that began just after its sensor's restart was superseded by an older `safety` put

**Found by** `soak` seeds 86000115 and 86002337, through `no-match-forgotten`. [The fix for wiped sensors](wiped-sensor-renews-a-match.md) caused it, so no release has it.

**Cause.** Each match that began within a second of a sensor's restart counted from when the sensor was last heard, since the room may have been so all along. That held even if the sensor had meanwhile
shown a reading that broke the line. The match then never fired, however long it lasted.

**Fix.** After such a reading, a match counts from its own beginning. It costs nothing.

**Test.** `OlderThanSafetyTest#aMatchThatBeginsAfreshJustAfterItsSensorsRestartIsServed`. All four cases failed before.

**Left.** Seeds 86003099 and 86010852 fail that check for another cause. A locked sensor's readings waited through an outage of all coordinators, and were dated too early, before a `safety` put that
was really older. That is the safe side, and the match is recorded as `superseded`.
