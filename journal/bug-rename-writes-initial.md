# A renamed drive is written its initial values

**Found by.** A review of the manual's limits.

**Showed.** A Modbus fan that runs at 80 is renamed without a `hardware_id`, and is written its `initial` of 0.

**Cause.** The edit is a removal and an addition, and a new device is written its `initial` values.

**Fix.** A new name with the host, unit and registers of a device that leaves the site is a rename, as [for BACnet](bug-bacnet-rename-leaves-an-override.md).

**Still open.** An edit that also changes the registers or objects, the gateway or the building makes a new device. No fix for that has been tried.

**Test.** `ModbusLimitsTest.aFanThatIsRenamedWithoutAHardwareIdRunsOn`. `aFanThatIsRenamedIntoAnotherBuildingRunsOn` is expected to fail.
