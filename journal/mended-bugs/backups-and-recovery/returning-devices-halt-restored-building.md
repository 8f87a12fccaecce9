# Devices that had left before a backup halted the restored building when they came back

**Found by.** A tester of the operators' procedures.

**Showed.** Three devices left the site. After a backup and a restore into empty coordinators they were put back, and the building halted as if its log had been lost (P72, P27).

**Cause.** A backup knew only the devices in the site. So the units counted as new, were not fenced, and their incarnations were ahead of the log.

**Fix.** A backup lists the units that have left each cell, with their addresses (`DepartedUnits`), and each building's highest incarnation. A restore puts them in the address book, so they come back as they would have in the lost cluster.

**Cost.** A backup grows by a few dozen bytes for each such unit. A cell that had no device at the backup, and whose keeper had left the site, is kept by the first restored building.

**Not covered.** An older backup has no such list. Wipe those devices before putting them back.

**Tests.** `RestoredDevicesTest`.
