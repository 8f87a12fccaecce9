# A wiped device dipped to an older left-out hold

**Found by** a trial of 0.5.0 on real processes.

**Showed.** A wiped fan joined at 80, fell to an older hold's 10, and went back to 80.

**Cause.** The snapshot took in all that was owed, and the deliveries followed all the same.

**Fix.** The deliveries come first, with the request to join as the vote. One snapshot then has them all. See [An output has one future](../../decisions/holds-and-stages/an-output-has-one-future.md).

**Cost.** A blank device that is owed a command does not join while it is out of service.

**Tests.** `CatchUpTest#aWipedDeviceGetsAllItsLeftOutHoldsInOneSnapshot` and `#aWipedDeviceIsNotStartedAgainstALeftOutStop`.
