# A later stage waited for a spent device's lost acknowledgement

**Found by.** A sweep of the seeded simulation.

**Showed.** In seed 9105300 a hold after `then` was never carried out, though the first stage had acted and no fault was left.

**Cause.** One device of the first stage had an allowance of 0.1 µA, of which one part can cost a quarter of a day. Its last part took it past the level at which it stops listening for calls.
It acted, and its acknowledgement did not arrive. A gateway asks for a missing one by calling, so the part stayed `pending`. The level falls by 0.17 in an hour, so that could last for hours.

**Fix.** A device that is too spent to hear calls repeats the acknowledgements that no floor has confirmed: after half a second, and then with pauses that double. That is `DeafAcks`.

**Cost.** Under twenty frames in a day, and only on such a device. Firmware of 0.2.0 does not do it.

**Tests.** `BatteryTest.aDeviceTooSpentToHearCallsRepeatsAnAcknowledgementEverMoreRarelyUntilAFloorConfirmsIt`, which fails without the fix. `FailingSeedsTest` keeps the seed.
