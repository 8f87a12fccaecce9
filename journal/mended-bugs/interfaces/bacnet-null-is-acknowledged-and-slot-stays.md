# NULL was acknowledged, and its slot stayed filled

**Found by.** An independent test of the connectors, on real processes.

**Showed.** Slot 8 showed a person's `manual` hold. NULL to it was acknowledged, and ended nothing.

**Cause.** The priority array shows every hold, and NULL releases only those of BACnet writes.

**Fix.** Such a NULL gets `write-access-denied`. Releasing the hold was passed over, since a forgeable address should not end what a signed-in person or a rule holds.

**Cost.** None.

**Test.** `SiteDeviceServerTest.nullIsRefusedForASlotThatShowsAPersonsHold`.
