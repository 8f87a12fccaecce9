# A left-out put that could never be taken blocked a release

**Found by** a trial of 0.5.0 on real processes.

**Showed.** A `put` of the state 2.5 was left out for a silent BACnet controller. It was retried without end, and a `safety` release waited behind it.

**Cause.** Only the gateway refused a fraction, at the vote, which a left-out command skips.

**Fix.** The shard refuses it at the commit. A wide Modbus value that cannot be written a word at a time depends on what the register holds then, so it cannot be refused in advance. It stays owed under its alarm until a newer `put` replaces it.

**Cost.** None.

**Tests.** `BacnetPlantTest#aFractionOfAStateIsNotLeftOut`.
