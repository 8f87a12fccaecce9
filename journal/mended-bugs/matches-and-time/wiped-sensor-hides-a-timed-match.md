# A timed match was missed in silence while a wiped sensor waited to join

**Found by** `rouse soak --rooms --from 311021012`, as `no-silent-miss`.

**Showed.** A rule needed 16 s. Its room matched for 18, but the sensor joined 3 s into that, and its reading was dated by the join. Nothing was recorded.

**Cause.** That doubt was raised only for a sensor that had kept its memory. A wiped one's gap counts as blind, though it may have had power for most of it.

**Fix.** Any gap will do. If the reading with which a sensor returns begins a match, and the gap leaves room for the rest of its timer, the match may have been missed.

**Test.** `TrueMissesTest#aTimedMatchThatBeganWhileAWipedSensorWaitedToJoinMayHaveBeenMissed`.
