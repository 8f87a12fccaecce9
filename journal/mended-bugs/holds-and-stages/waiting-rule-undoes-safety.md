# A rule that waited for a hold undid a safety command

**Problem.** On real processes a leak rule shut a gas valve and ended a hold on a fan. A cooking rule that had waited for that hold opened the valve within a second.
Without the hold the cooking rule would have come first. So the wait turned the order round, and the output that was undone was not even the held one.

| option | verdict |
|---|---|
| The `safety` `put` aborts those who wait for the holds that it ends | It misses a hold that its owner releases afterwards, and a rule that is between two attempts. |
| Every lesser transaction that is older than a `safety` command gives way | It needs a log entry for each match, and would change plain races. |
| **Each output keeps its last `safety` command, and each waiter its beginning** | Chosen. The output's shard compares them at binding and again with the votes. A rule that meets no hold logs nothing. |

A rule's beginning is logged when a hold first stops it. A request logs that it has begun, so a new leader aborts it and does not start it afresh. Times cross buildings by the leaders'
measured offsets. After a power cut of the whole home they cannot, and then any `safety` command that still stands counts as newer.

**Queues.** Taking the events without acting was the first idea. That is a commit of half a rule, and it would lose a token that `when` takes. So the tuples stay, and the rule passes over all up to
the newest that waited. One id for each line is enough for a queue of any length. An event that comes after the `safety` command, while the head still waits in another building, is superseded with the rest. That errs to the safe side, and is recorded.

**A `safety` hold that ends.** Here the order is not turned round: had the rule come first, the output would fall to its value at the release. But an order from before the emergency is stale, so it is
superseded too. A stage after `then` is left to go on, since it has committed, and to drop it would leave its transaction half applied.

**The reason** is `superseded` for a rule, so that `no-match-forgotten` can tell it from a failure that is tried again. A request gets `nok`, so programs meet no new reason.

**Tests.** `SafetyStandsTest`. The check `whole-in-the-plant` finds the fault from the record alone.
