# A late backlog passes for fresh

**Found by.** A review of the manual's limits.

**Showed.** A bridge delivers a report a minute after its device died, and a `rd` commits on it, though the greatest age is 30 s.

**Cause.** A report's age counted from its arrival.

**Fix.** Where the stamp is a time, the age counts from that, less 2 s for the clocks.

**Cost.** A bridge whose clock is slow by more than `mqtt_max_age_s` has only `silent` devices.

**Counters.** A late report with a counter and a prompt one are the same message. Rouse now goes by the time beside the counter, and shows `fault` if there is none. See [the design](../../decisions/wired-equipment/mqtt-reports-go-by-their-time.md).

**Test.** `MqttPortTest.aBacklogIsAsOldAsItsTimeStampsSay` and `MqttDevicesTest.aCountedReportThatABridgeDeliversLateIsNotFresh`.
