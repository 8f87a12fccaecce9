# An alarm's id was given out again after a restore or a forced recovery

**Found by.** The testers of the operator's tools and of the connectors, by reading. A test then showed it.

**Showed.** A new alarm had the id of one that the lost log had raised. An acknowledgement that was meant for the old one would end it.

**Cause.** Alarm ids had no floor in a new epoch, as other counters have.

**Fix.** After a load or a forced recovery, new ids start from the epoch. A backup's open alarms keep theirs.

**Cost.** Such ids have nine digits. One logged field of cluster version 3.

**Test.** `AlarmIdsTest`.
