# Left-out holds crowded out a `safety` rule

**Found by** a trial of 0.5.0 on real processes.

**Showed.** With 69 holds left out for a dead fan, a smoke rule that named it `if able` aborted at each attempt.

**Cause.** That of [waiting-stages-shut-out-safety](waiting-stages-shut-out-safety.md).

**Fix.** The same. A dead device is owed as many holds as a live one takes.

**Cost.** None.

**Tests.** `DeviceRoomTest#aDeadDeviceIsOwedAsManyHoldsAsALiveOneTakes`.
