# After an upgrade, a backup could not reach devices with no wake-up receiver

**Found by.** The tester of the fix for [stolen-sensor-moves-its-cell](../security/stolen-sensor-moves-its-cell.md), on real processes.

**Showed.** A backup had stood in before the firmware was changed. When it next took the cell, every command to such a device ended `unreachable`, for all of the 97 s tried.

**Cause.** It remembered having heard protocol 2, and put that above the roster's 3.

**Fix.** A roster with protocol 3 outranks what was heard before it.

**Cost.** A device that is taken back to old firmware is spoken to rightly only once it has been heard, as it is at its boot.

**Test.** `SpokenVersionTest`.
