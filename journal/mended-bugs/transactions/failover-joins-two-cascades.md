# A change of leader can join two cascades

**Found by.** The author of the fix for [failover-throttles-a-finished-cascade](failover-throttles-a-finished-cascade.md).

**How it showed.** Two rules in two buildings count to 12, both leaders change, and a client starts the count again, all within 3 s. The second count was taken to go on from the first, and was throttled once the two passed 32 turns.
The same can befall one rule while its shard owes a later stage. The throttle ends with the cascade.

**Cause.** A count travels in memory and in the first word of a commit, so a change of leader can lose it. A new leader therefore distrusted every count from another shard, and took the rule's last logged one instead.
Without that guess a real loop gets 32 free turns at each change of leader.

**Fix.** The first word of a commit now says whether its count is whole, and such a count is believed. It is not whole if it goes back to a commit whose first word was lost, to a match that a new leader found waiting,
to a later stage, or to a rule that follows another building's bag.

**The second fix.** That left the guess in place for every rule that reads another building, and for every rule while any stage was owed. Now a count is distrusted only where one really may be lost.
A feed says whether it lists all the changes that firings made, and whether each count is whole. A later stage hands its count on as it got it. A stage that the last leader left makes only the rules that watch its bags guess.
The count of a far commit is logged with [its date](../matches-and-time/match-handed-between-buildings-fires-twice.md), so a lost word no longer loses it.

**Where the guess stayed.** After a change that came by a repeated feed, by a stage of the last leader's or another building's, or from another site. Nothing then tells a loop from a new cascade, and the throttle ends by itself.

**Cost.** Three flags in messages between shards, and the count in the log of a far commit within a cascade. An older leader sets none, so its counts are distrusted as before.

**Tests.** `LoopFailoverTest`: the cases of a cascade that "is not counted with the next" guard the fixes, and `aLoopStaysThrottledThoughItsCountIsLostOnTheWay` the guess.
One has a rule of another building start the second cascade, with no fault but the change of leader.

**The last fix.** That case failed until [the count was logged at the rule that it has reached](../../decisions/rules/logged-cascades.md). The guess and its three flags are gone.
