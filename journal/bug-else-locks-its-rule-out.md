# A rule whose firings commit by their `else` is locked out (open)

**Found by.** The tester of the fix for [long-lockout](bug-long-lockout.md), on real processes. It is older than that fix.

**Showed.** A turnstile's rule moves an arm if a counter has the right parity, and a client moves the counter too. With an allowance of 1 µA, 35 of 150 presses had been served 12 s after the client stopped.
At the default allowance, with starved gateways, the independent check's seed 32002 had such a rule held back for 1,052 s, and its long run with seed 9103 had one held back for 3,497 s. Since waste is logged, a change of leader no longer ends that.

**Cause, inferred from the record.** A round gathers the arm's vote, binds the counter last, finds the `if` false, and commits by `else`. The arm's ration books a failure with no rival to watch, so nothing ends the pause when the rival does.

**Not tried,** for lack of time: booking the counter as that failure's trouble, and binding the counter early after the first such round.

**Test.** `PacingLimitsTest.aRuleThatARivalKeptSendingToItsElseIsServedOnceTheRivalStops` is the expected failure.
