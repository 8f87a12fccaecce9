# A wiped sensor's first reading passes for a new match

**Found** by `soak` seeds 83000159, 83002225 and 83002891, through the check `safety-stands`. The bug is open.

**Showed.** A room met a rule before a `safety` put. Its sensor lost its memory, and gave the reading only when it had joined again, after the put. The rule then undid that put.

**Cause.** A device's first reading after a join is dated by its taking, though the room may have been so for long.

**A possible fix,** not tried. Such a match could count from when its sensor was last heard. That would also supersede some matches that really are newer, so the checks of owed firings need a sweep with it.

**Test.** `OlderThanSafetyTest` has the expected failure.
