# Lent tokens kept a `when for` waiting, with no record of why

**Found** by reading, by the author of an earlier fix for lent tokens. In the simulation, a rule with `when for 10s` had its lines met for over 30 s with no attempt on record.

**Cause.** A token that was out as the match began looks like a new request when it returns, and restarts the timer. In a pool that always has one token out, each does.

**Fix.** Once the lines have been met for the rule's whole time, the next such restart is recorded as one `nok` attempt, which names the bag and says to take the token in `do`.

The rule still waits, and that is a limit. In one run two tokens are lent in turn. In the other, equal requests overlap and each is cancelled before its time is up. The commits are the same, and only the first may fire.
Below `safety`, moving nothing is the safe side.

**Cost.** One record for each such wait and leader.

**Test.** `TimedTokenTest#aRuleThatLentTokensKeepWaitingSaysSoOnce`, whose two cases failed before.
