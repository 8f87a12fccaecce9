# `valid-at-decision` failed a `none` that was right

**Showed.** The fault search (`storm`, seed 1127) failed a `none` on a badge that was 2.7 s old, with a life of 2 s.

**Cause.** The check took an event for present until its device dropped it. A device keeps an event past its life while a lock vouches for it, and two leaders had fallen with such locks. The shard had expired it on time, and no commit could take it.

**Fix.** For a `none`, an event that nobody took ends when its device drops it or when its life is over, whichever comes first.

**Cost.** None to the product.

**Test.** `IsolationCheckTest.aNoneHoldsFromTheEndOfAnEventsLifeThoughALockKeepsItLonger`, which also fails a `none` 100 ms too early.
