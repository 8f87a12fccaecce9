# A change of leader can join two cascades (open)

**Found by.** The author of the fix for [failover-throttles-a-finished-cascade](bug-failover-throttles-a-finished-cascade.md).

**Shows.** Two rules in two buildings count to 12, both leaders change, and a client starts the count again, all within 3 s. The second count is taken to go on from the first, and is throttled once the two pass 32 turns.
The same can befall one rule while its shard owes a later stage. The throttle ends with the cascade.

**Cause.** A count travels in memory and in the first word of a commit, so a change of leader can lose it. The new leader then takes a rule's last logged count instead, unless the rule had struck that off.

**Why it is left.** Without that guess a real loop gets 32 free turns at each change of leader. To tell the two apart, every commit, delivery and later stage would have to log its count. That was not tried.

**Test.** `LoopFailoverTest.norIsOneBetweenTwoBuildingsThatEndedJustBeforeTheChange` is the expected failure.
