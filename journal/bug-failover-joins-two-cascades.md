# A change of leader can join two cascades

Fixed where each rule's `when` lies in one building. Open where one reads another building's bag, and through `then`.

**Found by.** The author of the fix for [failover-throttles-a-finished-cascade](bug-failover-throttles-a-finished-cascade.md).

**How it showed.** Two rules in two buildings count to 12, both leaders change, and a client starts the count again, all within 3 s. The second count was taken to go on from the first, and was throttled once the two passed 32 turns.
The same can befall one rule while its shard owes a later stage. The throttle ends with the cascade.

**Cause.** A count travels in memory and in the first word of a commit, so a change of leader can lose it. A new leader therefore distrusted every count from another shard, and took the rule's last logged one instead.
Without that guess a real loop gets 32 free turns at each change of leader.

**Fix.** The first word of a commit now says whether its count is whole, and such a count is believed. It is not whole if it goes back to a commit whose first word was lost, to a match that a new leader found waiting,
to a later stage, or to a rule that follows another building's bag.

**What is left.** A change that a feed brings without a count may be a client's, or a firing's whose count was lost. A stage that the last leader left has none either. There the guess stays.
To tell them apart, each change in a feed and each owed stage would have to log its count. That was not built: it changes two logged formats to spare a throttle that ends by itself.

**Cost.** One flag in that message. A leader of 0.2.0 never sets it, so its counts are distrusted as before.

**Tests.** `LoopFailoverTest.aCascadeBetweenTwoBuildingsThatEndedJustBeforeAFailoverIsNotCountedWithTheNext` guards the fix, and `aLoopStaysThrottledThoughItsCountIsLostOnTheWay` the guess. `aFinishedCascadeWhoseRuleReadsAnotherBuildingIsNotCountedWithTheNextLeadersFirst` is the expected failure.
