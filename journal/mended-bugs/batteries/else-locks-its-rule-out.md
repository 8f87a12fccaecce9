# A rule whose firings committed by their `else` was locked out

**Found by.** The tester of the fix for [long-lockout](long-lockout.md), on real processes. It is older than that fix.

**Showed.** A turnstile's rule moves an arm if a counter has the right parity, and a client moves the counter too. With an allowance of 1 µA, 35 of 150 presses had been served 12 s after the client stopped.
At the default allowance, with starved gateways, the independent check's seed 32002 had such a rule held back for 1,052 s, and its long run with seed 9103 had one held back for 3,497 s.

**Cause.** A round gathers the arm's vote, binds the counter last, finds the `if` false, and commits by `else`. The arm's branch meets no trouble of its own, so its ration booked a failure that nothing could end.
A transaction learns to bind a failing line early, but each press is a new transaction. The same befell a device whose round gave way, or was outrun by a reading, in another shard:
that shard saw the trouble, but waited for it only if its own devices had paid.

**Fix.** A round with a late step or another shard is *hasty*, and its failure is not held against its rule. A device that has wasted 0.05 of a day, some of it on this rule, has its shard turn hasty
rounds away before anybody is woken. The home then begins a *wary* round at once. That binds every line early if the rule has lately failed at a late step, and each shard holds it while a trouble
that it knows of lasts, whoever has paid. Only wary rounds that still fail are paced. A commit by `else` no longer ends the trouble of the devices that it left out.

**Considered.** Booking the counter as the arm's trouble would hold all presses for as long as the counter is in use, which for a door is all day. Binding early after any waste
would have every rule hold its hot counter across the radio after a fault of the radio.

**Cost.** While a rule is wary each of its firings is bound twice, and its counter is held while its devices vote. Two requests between shards and one answer have a new field. A leader of 0.2.0 ignores them, and behaves as before.

**Test.** `WastedVotesTest`. Without the fix, all fail but three of the eight cases of a rival.
