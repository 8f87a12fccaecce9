# A waiting safety request lost its tuple while it regained its head start

**Found by.** A tester of the fix for `safety-loses-its-head-start`, which brought it. No release had that fix.

**How it showed.** A `safety` request waited for a permit at home, to command a fan in another building. Three `comfort` requests waited too, and one of them took the permit in 10 of 10 trials.

**Cause.** The look held the permit during its trip to the fan's shard, and the rivals queued for it. It then let go, to begin again with its head start. A leader starts rounds only after its other tasks, and serving that queue is one.

**Fix.** The new round begins in the task that ends the look, so it binds at its new rank before a rival can commit.

**Test.** `AwaitedTupleTest`.

**Cost.** That round does not count against the leader's limit of starts in a turn. A tuple in another building is [a bug of its own](../../open-bugs/waiting-safety-loses-a-far-tuple.md).
