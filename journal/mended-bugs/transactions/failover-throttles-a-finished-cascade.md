# A new leader throttled a short cascade for one that had ended

**Found by.** A tester of the fix for `failover-unthrottles-a-loop`, which brought it. No release had that fix.

**How it showed.** A rule counted down from 25. The leader was restarted 20 s later, and the next count took 18.7 s and raised `throttled`.

**Cause.** Nothing logged that a cascade had ended, so the new leader took its first firing for turn 26.

**Fix.** A rule that the new leader has seen without a match inherits only if a firing sets it off. And a rule that has had no match for 2 s more than its loop's pause strikes its record off.
It cannot do so at once, since in a loop of two rules each loses its match at every turn.

**Test.** `LoopFailoverTest.aFinishedCascadeIsNotCountedWithTheNextLeadersFirst`.

**Cost.** One more fact for each rule of a cascade that ends.

**A second fix.** Two cascades of several rules were still counted as one if both came within about 3 s of a change of leader. An idle rule now takes up its old count only if the firing that sets it off brings as long a one,
or is another shard's. [Some cases are left](failover-joins-two-cascades.md).
