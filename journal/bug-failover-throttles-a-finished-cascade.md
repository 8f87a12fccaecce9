# A new leader throttled a short cascade for one that had ended

**Found by.** A tester of the fix for `failover-unthrottles-a-loop`, which brought it. No release had that fix.

**How it showed.** A rule counted down from 25. The leader was restarted 20 s later, and the next count took 18.7 s and raised `throttled`.

**Cause.** Nothing logged that a cascade had ended, so the new leader took its first firing for turn 26.

**Fix.** A rule that the new leader has seen without a match inherits only if a firing sets it off. And a rule that has had no match for 2 s more than its loop's pause strikes its record off.
It cannot do so at once, since in a loop of two rules each loses its match at every turn.

**Test.** `LoopFailoverTest.aFinishedCascadeIsNotCountedWithTheNextLeadersFirst`.

**Cost.** One more fact for each rule of a cascade that ends. Two cascades of several rules are still counted as one if the leader changes between them and they are within about 3 s of that change.
The same holds for one rule while its shard owes a later stage.
