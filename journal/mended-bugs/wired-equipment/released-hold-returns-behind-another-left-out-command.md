# A released hold came back behind another left-out command

**Found by** a trial of 0.5.0 on real processes.

**Showed.** A restarted fan was written a released hold of 80, and then 0.

**Cause.** The lease freed the point once the release was decided, while the gateway still wanted the hold. While the release waited for its disk, the gateway also told the lost command without its value.

**Fix.** The lease goes by the value, until the delivery is applied. The gateway keeps telling that value. See [An output has one future](../../decisions/holds-and-stages/an-output-has-one-future.md).

**Cost.** One flag in a pending part. Until cluster version 7 the race remains.

**Tests.** `WiredInterlockTest#aReleasedHoldIsNotWrittenWhileItsReleaseWaitsForTheGatewaysDisk`.
