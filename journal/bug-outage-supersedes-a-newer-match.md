# After an outage, an older safety put in another building ends a waiting match

**Found** by the independent check on real processes. The bug is open.

**Cause.** Each building's steady clock misses its own share of an outage, so `NewerSafetyCommands` takes every command that stands for newer.

**A possible fix,** not tried. The other building could name the commands that it found older at the first attempt, and the rule's home could log those with the wait. That needs no clock.

**Test.** `NewerThanSafetyTest` has the expected failure, and shows that the same run within one building is served.
