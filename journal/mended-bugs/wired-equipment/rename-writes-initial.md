# A renamed drive is written its initial values

**Found by.** A review of the manual's limits.

**Showed.** A Modbus fan that runs at 80 is renamed without a `hardware_id`, and is written its `initial` of 0.

**Cause.** The edit is a removal and an addition, and a new device is written its `initial` values.

**Fix.** A new name with the host, unit and registers of a device that leaves the site is a rename, as [for BACnet](bacnet-rename-leaves-an-override.md).

Any other edit that gives a driven register or object to a point that starts afresh is refused while that point has an `initial` value (`DrivenOutputs`). That covers another building, a renamed point, and a new name together with new registers. Without the value, the equipment runs on as it is. Carrying the command along was passed over, since each building has a log of its own.

**Cost.** Such an edit, or its rollback, needs `initial` emptied first. A new name together with a new host cannot be told from new equipment, and still needs a `hardware_id`.

**Test.** `ModbusLimitsTest.aFanThatIsRenamedWithoutAHardwareIdRunsOn` and `anEditThatWouldWriteItsInitialValueToARunningFanIsRefused`.
