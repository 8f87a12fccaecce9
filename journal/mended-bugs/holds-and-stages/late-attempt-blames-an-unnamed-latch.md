# An attempt blamed a latch that it did not name

**Showed.** In a [long run of the promise check](../../runs/promise-check-of-0.5.0.md), 52 of 324 firings that a latch had stopped said "the output is latched" and had no `latched_by`.
All came after the gateways had been starved, so no short run had one.

**Cause.** An attempt that has met an open breaker begins no round in its last second, and blames what it had waited for. `RoundStops.tooLateAfter` rebuilt that obstacle from its reason, bag and words alone.

**Wrong guess.** That the latch had to stand until the deadline. The attempt looks at its lines first, and then finds the latch anew. Only a latch that ends in that last second shows it.

**Fix.** The obstacle keeps its latches, and its interlock, by which the history of an interlock finds its refusals. The second was found by reading, and no test reaches it.

**Test.** `OpenBreakerTest`.
