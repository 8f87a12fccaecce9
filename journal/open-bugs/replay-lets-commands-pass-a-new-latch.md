# `replay` lets commands pass a new latch

**Found** in a trial of 0.5.0 on real processes.

**Shows.** An edit raises a leak rule to `safety`. Replay says that a program which opened the valve again would have done the same, though it would be refused.

**Cause,** by reading. `ReplayRun.submit` names all standing latches in every command, whether or not it had `resets`.

**Test.** `ReplayTest#aCommandThatResetNothingIsStoppedByALatchOfTheEditedSite`, expected to fail.
