# A superseded firing was also recorded as missed

**Found by.** Soak seed 229, after a change of the radio's timing.

**Showed.** A rule that takes a token was kept waiting by a hold, and then superseded by a `safety` command. It got that record, and a `missed` one too, though the room had no other match.

**Cause.** An abort counts as a match's record only if the firing was tried for that match. A firing that was queued behind another counts as tried once it has bound the match's tuples, and this one was stopped before that.
Giving its tuples up then ended a match that seemed to have had no attempt.

**Fix.** A superseded firing is the record of the first match that is given up, whether or not it had bound it. The others already got a record each.

**Test.** `SoakTest`, whose seed 229 failed without the fix. `SafetyStandsTest` has a like case, which was not tried without it.
