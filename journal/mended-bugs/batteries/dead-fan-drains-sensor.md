# A dead fan drained a sensor

**How it showed.** A rule read a sensor that has no wake-up receiver, and commanded a dead fan. The sensor spent 2.8 days of its allowance in an hour.

**Cause.** Each round had the sensor stay awake before it came to the fan's line.

**Fix.** A rule that has met a device and then put nothing to the vote rehearses its early steps first, meeting nobody (`Rendezvous`). The sensor now spends 0.03 of a day.

**Cost.** One more trip to each shard in such a rule's next round. A shard of 0.2.0 ignores the new field, and meets the device as before.

**Test.** `BatteryRationTest.aDeadFanDoesNotKeepASensorWithoutAReceiverAwake`, with the fan in either building.
