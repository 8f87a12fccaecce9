# A write at slot 16 beat a hold in slot 11

**Found by.** An independent test of the fixes to equipment, on real processes with mock equipment.

**Showed.** A `normal` hold closed a damper, and showed in slot 11. A front end's write at slot 16 opened it. 0.4.0 does the same.

**Cause.** The fix for [lower slots](bacnet-server-lower-slot-beats-higher.md) counted only the slots that BACnet writes had filled.

**Fix.** Any hold counts in the slot in which it shows.

**Cost.** Writes to slots 12 to 16 are refused under a `normal` hold. A later hold by a rule or a person still wins over any write of its priority, since the coordinators know no slots.

**Test.** `SiteDeviceServerTest.aNormalHoldFillsSlotElevenAsAWriteWould`, and the case of this name in `checks/bugs`.
