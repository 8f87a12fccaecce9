# A zone's number that is compared by size hides under another's alarm

**Open.**

**Found by.** An independent test, on real processes. It is what [the fix for numbered rooms](bug-numbered-room-hides-under-another.md) leaves.

**Shows.** With `rd h/panel ("zone", ?zone > 0)`, a leak in zone 2 joins the acknowledged alarm of zone 1, and notifies no one. So does `rd h/calls ("call", ?bed in 1..20)`.

**Cause.** The rule has the same form as one on a temperature, whose next reading must notify no one. A fix needs a way for the site to say which it is, or must notify at each reading. `?zone != 0` avoids it.

**Test.** The case `compared-number-hides-under-another`, as an expected failure.
