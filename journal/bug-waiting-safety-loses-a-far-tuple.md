# A waiting safety transaction can lose a tuple in another building (open)

**Found by.** A tester of the fix for `safety-loses-its-head-start`. The bug is older than that fix.

**How it showed.** A `safety` request and three `comfort` ones waited for one permit in another building. A `comfort` one took it in 4 of 10 trials, and in 4 of 10 before that fix.

**Cause.** A transaction that waits holds nothing, and the tuple's shard does not know of it. Its home looks again every 50 ms, so whoever looks first wins. A rival whose home has the bag is woken by the tuple itself.

**Tried.** Nothing, for lack of time. The tuple's shard would have to remember who waits, and keep a new tuple for the best ranked until it has looked.

**Test.** `AwaitedTupleTest.andARequestWhoseTupleComesInAnotherBuilding` is expected to fail.
