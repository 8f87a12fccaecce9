# Far coordinators held locks past 30 s

**How it showed.** Locks of 31 to 40 s at a round trip of 700 ms.

**Cause.** A device had locked its next number at a call, and a rule whose rounds each lasted a round trip had that number reserved at every moment, so it was never released.

**Fix.** A reserved number that the device has taken is released when its round ends. [Deployment](../../runs/earlier-deployments.md#failures-at-the-peak) has the run since, with no lock over 15 s.

**Still open.** At that distance a room that changes every second never commits, and its waste is [underbooked](../../decisions/replication/bad-days.md#a-700-ms-round-trip).

**Test.** `FarShardsTest.aLockTakenAtACallEndsThoughARoundHadReservedItsNumber`.
