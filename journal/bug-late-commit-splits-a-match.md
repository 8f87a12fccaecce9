# A commit that is heard late splits a match on one bag

Open. It is what [the dating of commits](bug-match-handed-between-buildings-fires-twice.md) left.

**Found by.** `rouse fault-search storm --from 6 --run 5 --out DIR`, as `once-a-match`.

**Shows.** A rule of b1 reads any token in `b1/tokens`, and has fired. At 783 ms b2 commits a put of a second token there, and its word to b1 is lost.
At 826 ms b1 commits the take of the first. At 934 ms it hears of the put. By the times of the decisions the bag was never empty, but the rule commits again, and does not say that it may be a repeat.

**Cause.** The put is dated by its decision, which orders it among the steps of other lines. But one line's steps are only appended: `MatchTimeline.addSteps` puts it a microsecond after the take.
The break stays, and ends the match. That code is older than the changes after which this run began to fail. The check is right.

**A fix** would let a put that is dated before its line's last step amend that step, and derive the matches again. It was not tried: a date comes out too early if the share's building has been down since.
It would then erase a real break, and a `safety` rule would miss a match. So the fix must first tell such dates apart.

**Test.** `FaultSearchTest#aTokenWhoseCommitIsHeardLateKeepsItsMatchUp` is that one run. `noAmbushBreaksAPromise` leaves it out, and demands all the others. There is no directed test yet, so moved timing can hide the bug.
