# A dead alternative hid a match that a pause had kept from firing

**Found by** `soak --rooms` seed 314001792, under `no-silent-miss`.

**Showed.** In a paused building, one sensor of a rule with `or` fitted and then died. The other came to fit later. After the pause the rule fired once, and nothing said that this may have been a second match. The alarm `blocked` had been raised.

**Cause.** A commit after such a takeover was taken to serve the time before it too, unless an outage or a blind sensor had kept the rule from trying. A pause does that as well, and so do a disabled rule and a leader that dies first.

**Fix.** If the takeover is older than the leader, or than the last time that the rule was disabled, the first sensor is asked. If it stays silent, or had no power, the rule gets `may_have_missed`.

**What failed.** A note that the building was paused was lost, since a pause ends with a new leader. And without the test for silence, a healthy sensor raised the alarm `missed`, since joining again leaves a gap in its steps.

**Test.** `PausedMatchTest` has the dead sensor, which fails without the fix, and the healthy one. The disabled rule and the failover have no test of their own.
