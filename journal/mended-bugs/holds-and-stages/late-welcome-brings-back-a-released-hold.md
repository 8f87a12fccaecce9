# A late welcome brought back a released hold

**Found by** a trial of 0.5.0 on real processes.

**Showed.** A wiped fan's path failed just after its request to join. Its hold was then released, and left out. When the path returned, the fan ran at 80 for 0.4 s.

**Cause.** The gateway and the shard both repeated the first welcome for the same nonce.

**Fix.** The shard tells the gateway when a welcome has gone stale, and the gateway asks again. If the device has fallen behind, the shard voids that welcome, delivers, and lets it join anew. See [An output has one future](../../decisions/holds-and-stages/an-output-has-one-future.md).

**Cost.** Two more incarnations. A gateway of 0.5.0 repeats its welcome until it is upgraded.

**Tests.** `CatchUpTest#aWelcomeThatWasLostDoesNotBringBackAHoldThatIsReleasedMeanwhile`.
