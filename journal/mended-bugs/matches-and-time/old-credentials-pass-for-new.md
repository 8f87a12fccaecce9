# Used credentials passed for new once the data folders were emptied

**Found by.** A reading of what [an earlier fix](../security/nonces-repeat-after-a-new-founding.md) left open.

**Showed.** On real processes, a second cluster on the same credentials gave its first command the same id as the first cluster had. By reading, a third cluster within the hour also repeated the second's incarnations, even with its gateway's disk.

**Cause.** A gateway's marks lay only in its data folder, which can be lost while its secrets are not. An inherited incarnation came from the date in hours.

**Fix.** A gateway keeps a copy of its marks beside its secrets. If it may not write there, it takes them for used, and a new cluster numbers by the date. The marks include the highest incarnation, which a new cluster passes.

**Passed over.** Refusing used credentials. Passing their numbers is as safe, and nobody has to visit every device.

**Cost.** A second small write, about once a minute. A cluster that is founded with read-only gateway credentials has longer part numbers on the air, as after a restore. That was not measured.

**Not covered.** [A fresh copy of the credentials](../security/uplink-nonces-can-repeat.md).

**Tests.** `checks/bugs/run old-credentials-pass-for-new`, `LostLogTest.threeClustersWithinAnHourRepeatNoIncarnation`.
