# An expired event stayed in MQTT's reading

**Found by.** The tester of the fix for [mqtt-health-stays-unreachable](mqtt-health-stays-unreachable.md), on real processes.

**Showed.** A badge that had expired was still retained 20 s later.

**Cause.** An expiry did not count as a change of its device.

**Fix.** It does.

**Cost.** None.

**Test.** `InspectionTest.aDeviceIsListedAsChangedWhenItsEventExpires`.
