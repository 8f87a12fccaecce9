# A renamed drive is written its initial values

**Found by.** A review of the manual's limits.

**Showed.** A Modbus fan that runs at 80 is renamed without a `hardware_id`, and is written its `initial` of 0.

**Cause.** The edit is a removal and an addition, and a new device is written its `initial` values.

**Still open.** No fix has been tried. [BACnet equipment](bug-bacnet-rename-leaves-an-override.md) is recognised by its outputs, unless the same edit changes those, its gateway or its building. A drive could be recognised by its host, unit and registers in the same way.

**Test.** `OpenModbusBugsTest.aFanThatIsRenamedWithoutAHardwareIdRunsOn` is expected to fail.
