# A `fault` was reported as cleared when its part became overdue

**Found by.** A tester of the clients and connectors, on real processes.

**Showed.** A drive refused a committed write. The webhook heard of `fault`, and 10 s later that `overdue` had opened and `fault` had cleared. The drive was still faulty.

**Cause.** A device had one alarm at a time. So `overdue` hid its health, and its health hid lost events.

**Fix.** A device has every alarm that stands.

**Cost.** A dead device with a pending part now has two alarms.

**Test.** `WiredFanTest.aFaultStandsBesideThePartThatItKeepsOverdue`.
