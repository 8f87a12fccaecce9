# Each change of leader gave a loop another 32 free firings

**Found by.** A tester of the core, when the independent check's `loops-are-throttled` counted 68 turns of at most 39.

**How it showed.** A throttled loop fired 42 times in the 11 s around a leader's restart, and 10 times in 10 s of calm.

**Cause.** The length of a cascade, and how far the rule had been slowed, lived only in the leader's `FiringBackoff`.

**Fix.** A firing that two or more others led to logs a `Cascade`. If the rule's first firing under a new leader comes within 10 s of its start, and the logged one was at most a minute before it was due,
it is taken for the loop's next turn. A firing outside a cascade strikes the record off. Logging only throttled firings would have left up to 31 more turns to a loop that had just begun.

**Test.** `LoopFailoverTest`.

**Cost.** One small fact for each such firing, from cluster version 3 on. It also [throttled a cascade for one that had ended](failover-throttles-a-finished-cascade.md), which is mended.
