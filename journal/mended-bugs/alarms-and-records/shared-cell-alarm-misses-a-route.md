# A shared gateway's alarm reached one of its two buildings

**Found by.** An independent test of alarms, on real processes.

**Showed.** A gateway that served two buildings died. Only the first building's route was posted `unserved`.

**Cause.** The client and the console merged conditions of one kind and subject across buildings, and kept one route, shelf and acknowledgement.

**Fix.** They go by the alarm's id, which names its building.

**Passed over.** Merging after the routing. One building's acknowledgement would still have hidden an alarm that went on to escalate in the other.

**Cost.** Such a cell, or a disabled template, has an alarm in each building, and each is acknowledged by itself. `rouse alarms` shows those that read the same in one row, with their ids.

**Test.** `AlarmWatchTest.aCellThatSpansTwoBuildingsHasAnAlarmInEach`.
