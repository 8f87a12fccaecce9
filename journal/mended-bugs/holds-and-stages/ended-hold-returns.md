# A hold that had ended came back

**Showed.** With slow clocks an ended hold was still listed, and a wiped device was given it again.

**Cause.** The shard never learnt that the device had ended it.

**Fix.** The device reports the end as a sample, and the shard drops the hold.

**Cost.** One sample for each long hold. Firmware of 0.2.0 does not send it, and there the shard's own count ends the hold.

**Tests.** `HoldTest.aShardThatWasDownLearnsFromTheDeviceThatAHoldHasRunOut`.
