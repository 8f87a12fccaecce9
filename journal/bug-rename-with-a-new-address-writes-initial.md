# A drive that gets a new name and address at once is written its initial values

**Found by.** A review of [the fix for renames](bug-rename-writes-initial.md).

**Showed.** In a directed test, a fan at 80 was renamed in the edit that changed its port, and was written its `initial` of 0.

**Cause.** Without a `hardware_id`, the edit reads as one device that leaves and another that arrives.

**Open.** Refusing every edit that removes wired equipment and adds some would refuse each real exchange too. Make the two changes in separate edits, or give the device a `hardware_id`.

**Test.** `ModbusLimitsTest.aFanThatIsRenamedAsItsAddressChangesRunsOn`, an expected failure.
