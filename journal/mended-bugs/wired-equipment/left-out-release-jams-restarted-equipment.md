# A left-out release jammed restarted equipment

**Found by** a trial of 0.5.0 on real processes.

**Showed.** A drive that restarted while out of service showed `fault` for good, and refused even `safety` commands.

**Cause.** The lease withheld its point until the release was delivered. After 5 s the gateway showed that wait as a fault, and the shard let nothing past a fault unless an interlock named the device.

**Fix.** While equipment is catching up, its gateway judges whether the fault is only that wait. See [An output has one future](../../decisions/holds-and-stages/an-output-has-one-future.md).

**Cost.** None.

**Tests.** `WiredReturnTest#aReleaseThatWaitsForTheEndOfAnOrderIsDeliveredThoughTheWaitShowsAsAFault`.
