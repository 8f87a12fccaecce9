# A drive that gets a new name and address at once is written its initial values

**Found by.** A review of [the fix for renames](../wired-equipment/rename-writes-initial.md).

**Showed.** In a directed test, a fan at 80 was renamed in the edit that changed its port, and was written its `initial` of 0.

**Cause.** Without a `hardware_id`, the edit reads as one device that leaves and another that arrives.

**Fix.** The edit is refused, with the way out, if a Modbus device with an `initial` value arrives as one with any of its output registers leaves, at whatever gateway. Guessing the heir was passed over, since a new drive would then get another's commands.

**Cost.** A real exchange of that shape takes two edits.

**Tests.** `ModbusLimitsTest.aFanThatIsRenamedAsItsAddressChangesRunsOn` and `aRenameWithANewAddressIsRefusedWhateverElseChanges`.
