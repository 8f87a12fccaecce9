# A write at slot 8 overrode slot 3

**Found by.** An independent test of the connectors, on real processes.

**Showed.** A front end closed a damper at slot 3. A later write at slot 8 opened it, and slot 3 read NULL.

**Cause.** Slots 3 to 8 are all `manual` holds, and 9 to 16 `normal` ones. Within a priority the newest hold wins.

**Fix.** `SlotOrder` refuses a write under a filled slot of its own priority, with `write-access-denied`. It judges at the write's turn, and counts the server's own commits before a look has shown them.

Keeping the lower value, as a controller would, was passed over. The server would have to renew the higher holds on top of it from a view that is a second old, and could so bring back one that had just been released.

**Cost.** A front end cannot leave a value under a higher slot of the same priority.

**Test.** `SiteDeviceServerTest.aWriteNeverTakesTheOutputFromAHigherSlot` and `aHigherWriteCountsBeforeAnyLookHasShownItsHold`.
