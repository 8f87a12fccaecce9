# A waiting safety transaction could lose a tuple in another building

**Found by.** A tester of the fix for `safety-loses-its-head-start`. The bug is older than that fix.

**How it showed.** A `safety` request and three `comfort` ones waited for one permit in another building. A `comfort` one took it in 4 of 10 trials, and in 4 of 10 before that fix.

**Cause.** A transaction that waits holds nothing, and the tuple's shard did not know of it. Its home looks again every 50 ms, so whoever looked first won. A rival whose home has the bag is woken by the tuple itself.

**Fix.** The tuple's shard remembers the lines that a `safety` transaction could not meet (`AwaitedTuples`). Before a transaction of lower priority takes a tuple from that bag, those lines are tried again.
If they would use the same tuple, the taker waits. Trying the lines, and not only the pattern, keeps a waiter whose `if` fails from slowing a busy counter. Nothing is logged, and no message changed.

**Cost.** A rival waits for two looks if the `safety` transaction is stuck on something else, and for 500 ms if that has ended unheard.

**Limits.** Nothing is kept for a waiter whose search tries over 200 tuples, nor by a new leader until the waiter's next look. A home that is over about 150 ms away by round trip may come too late.

**Test.** `AwaitedTupleTest.aSafetyRequestGetsAnAwaitedTupleThatComesInAnotherBuilding`, at round trips up to 100 ms. The three after it bound the cost.

## Still open

At a round trip of 400 ms, a `comfort` request gets a tuple that comes 430 ms after the `safety` request was made. `AwaitedTupleTest` has the expected failure.

The guess that the tuple is kept too briefly was wrong: keeping it for longer changed nothing, and was undone. The home first asks what the names mean, so its first look arrives after 600 ms.
A tuple that comes after that goes to the `safety` request, at round trips of 200 to 500 ms (`aDistantSafetyRequestGetsATupleThatItHasLookedFor`).

Until then the tuple's shard cannot tell this run from one in which a `comfort` request asked for the name. Sending the lines with that question would shorten the gap by a round trip, but not close it.

At a round trip of 600 ms, the same request did not commit in its 5 s even with the tuple there and no rival. That is not traced.
