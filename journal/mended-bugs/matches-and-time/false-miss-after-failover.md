# A match that had committed was also recorded as missed

**Found by** soak seed 10105663, which fails `no-false-miss` for seven rules in 0.4.0.

**Cause.** A commit names its match by a time within it, here 6.53 s on the leader's steady clock. The next leader dated the
reading that ended the match at 5.54 s. It had been paused, so its clock was probably behind. A rule on one bag logs no steps, so
nothing kept that end after the beginning. The commit then lay outside its match, which seemed unserved.

**Fix.** One bag's changes come in their true order, so all that a new leader hears follows the commit's reading. When such a rule
has no logged steps, `MatchHistory` gives the commit to the match that stands, and ignores its date. Logging the steps of these
rules too was passed over, since it costs a fact for each change.

**Cost.** None, and no format changes.

**Test.** `MissedTest.aServedMatchIsNotMissedThoughANewLeaderDatesItsEndBeforeItsBeginning` fails without the fix.

Seed 218 of `SeededInterlocksTest` failed `no-false-miss` on 0.4.0 too, with a one-bag rule. A bisection shows that it passes from this fix on.
