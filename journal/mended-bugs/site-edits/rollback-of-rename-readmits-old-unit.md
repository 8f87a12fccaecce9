# Rolling back a rename let a replaced unit back in

**Found by.** A tester of the operators' procedures.

**Showed.** A fan was replaced, renamed, and the rename rolled back. The first unit was the fan again, and the installed one was shut out (P64, P68).

**Cause.** `AddressBook` looked the count of replacements up by name in the plan in force, which no longer had that name.

**Fix.** A name that comes back without a hardware id gets the last unit that was named after it: among the units in force under any name, and those that have left. That also covers a swap of names that is undone, and
a device that is removed and put back. It needs nothing new in the log, so it holds for earlier data too.

**Not covered.** An id does not show its unit's number, so for a device that was removed the numbers are tried in turn. A gap of more than 50, which only `--unit` can make, ends the search. A rename has no such limit.

**Tests.** `HardwareIdTest`, and `RestoredDevicesTest` for a restore in between.
