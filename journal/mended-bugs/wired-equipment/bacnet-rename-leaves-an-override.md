# A renamed BACnet device took its own slots for an override

**Showed.** After a rename without a `hardware_id` the device showed `override`. Handing it back relinquished the slots of points with no `initial`, which could stop a fan.

**Cause.** A device's identity followed from its name, so the edit was a removal and an addition. A controller has no id of Rouse's on it, so nobody thinks of listing one.

**Fix.** A new name whose commandable objects are exactly those of a device that leaves the site gets that device's address (`AddressBook.earlier`). `DeviceSuccessors` already takes the same address under another name for a rename.
Carrying the old hardware id instead was rejected: the files would not have it, so a later device with the old name would clash with an id that nobody wrote.

**Limit.** An edit that also changes those objects, the gateway or the building still makes a new device, unless it lists the `hardware_id`.

**Test.** `BacnetPlantTest.aDeviceThatIsRenamedWithoutAHardwareIdKeepsItsSlotsAndItsHold`.
