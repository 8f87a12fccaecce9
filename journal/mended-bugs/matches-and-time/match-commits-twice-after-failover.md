# One match committed twice after a failover

**Showed.** A rule read a slot in another building and swapped its tuple. Its leader died just after the decision, and it gave a second dose. `rouse verify` passed the run.

**Cause.** A new leader hid every tuple that the rule had taken abroad, where the old one hid only those from bags that `when` takes from. So it saw the match end, and begin again with the feed. The check took any swap for an end if the rule had any shared variable.

**Fix.** Both paths go through `Trigger.noteGone`. The check excuses a swap only if the bag ever held a tuple that would give the actions other values.

**Cost.** None.

**Tests.** `FollowedMatchTest`, and `MatchesTest` for the check.
