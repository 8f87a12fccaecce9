# A hold was timed from its proposal

**Showed.** With right clocks a `safety` hold of two minutes lasted 14 ms. Holds of 61 s ended 0.4 s early.

**Cause.** The shard dated a hold from its proposal, and a new leader added the outage that followed.

**Fix.** A long hold is undated until its device is known to have it. Then `HoldDated` starts its time. These fields belong to cluster version 3, and entries of version 2 replay as in 0.2.0.

**Cost.** One more fact for each long hold.

**Tests.** `LongHoldTest`, `ReplayedHoldTest`.
