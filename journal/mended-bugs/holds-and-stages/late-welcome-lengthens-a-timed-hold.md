# A late welcome lengthened a timed hold

**Found by** a trial of 0.5.0 on real processes.

**Showed.** A wiped valve's path failed for 30 s just after its request to join. Its hold of 65 s then ended at 96 s.

**Cause.** The gateway repeated a welcome with the time that had been left when it was made.

**Fix.** A gateway keeps a welcome that has a timed hold for a second, and then asks the shard again. The same trial now ends the hold at 65.1 s. See [An output has one future](../../decisions/holds-and-stages/an-output-has-one-future.md).

**Cost.** One more round trip to the shard for a slow join.

**Tests.** `CatchUpTest#aWelcomeThatWasLostDoesNotLengthenATimedHold`.
