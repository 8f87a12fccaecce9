# A waiting safety transaction could lose a tuple in another building

**Found by.** A tester of the fix for `safety-loses-its-head-start`. The bug is older than that fix.

**How it showed.** A `safety` request and three `comfort` ones waited for one permit in another building. A `comfort` one took it in 4 of 10 trials, and in 4 of 10 before that fix.

**Cause.** A transaction that waits holds nothing, and the tuple's shard did not know of it. Its home looks again every 50 ms, so whoever looked first won. A rival whose home has the bag is woken by the tuple itself.

**Fix.** The tuple's shard remembers the lines that a `safety` transaction could not meet (`AwaitedTuples`). Before a transaction of lower priority takes a tuple from that bag, those lines are tried again.
If they would use the same tuple, the taker waits. Trying the lines, and not only the pattern, keeps a waiter whose `if` fails from slowing a busy counter. Nothing is logged, and no message changed.

**Cost.** A rival waits for two looks if the `safety` transaction is stuck on something else, and for 500 ms if that has ended unheard.

**Test.** `AwaitedTupleTest.aSafetyRequestGetsAnAwaitedTupleThatComesInAnotherBuilding`, at round trips up to 100 ms. The three after it bound the cost.

## Distant homes

At a round trip of 400 ms, a `comfort` request still got a tuple that came 430 ms after the `safety` request was made. The home first asks what the names mean, so its first look arrived after 600 ms.

That question now carries the transaction's patterns, and whatever fits is kept until its first look. Tuples are kept for 500 ms and four measured round trips. If a waiter's search
is longer than 200 tuples, the tuple in question is tried by itself. A rival can thus wait for up to 3.5 s on a very slow link. `AwaitedTupleTest` has a case for each.

A request on two buildings that never committed at a round trip of 600 ms was the test's error. Its nodes did not measure their links, as real ones do, so each gave the other up after 450 ms.
With that measure it commits within its 5 s.

## The limit

In one run a `safety` request has been made, and its first word is still on its way to the tuple's leader. In the other there is no such request. That leader has heard the same in both,
and must give the tuple to `comfort` in the second. A new leader is in the same place until the waiter's next look, and so is a building that the transaction has yet to come to.
No tuple is taken twice, and the `safety` request goes on waiting, or aborts with the line that it could not meet.

A new leader could keep all tuples from lesser work until every waiter had looked again. That would add a round trip to the furthest site to each failover, for all work, so it was not built.
`AwaitedTupleTest.aDistantSafetyRequestGetsAnAwaitedTupleFromANewLeader` is expected to fail.
