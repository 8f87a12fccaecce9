# MQTT called a healthy device `unreachable` for good

**Found by.** A tester of the clients and connectors, on real processes.

**Showed.** A gateway was away for 6 s, and the bridge published a device meanwhile. 45 s after the API showed `ok` again, the retained message still said `unreachable`.
For 15 s after a gateway's death it said `ok`.

**Cause.** A person is shown `unreachable` as soon as a cell has no gateway, but `changed_within_ms` went only by the bag `health`, which waits.

**Fix.** The start and the end of a cell's outage count as a change of each of its devices.

**Cost.** The bridge reads a cell's devices once more at each end of an outage.

**Test.** `InspectionTest.aDeviceIsListedAsChangedWhenItsCellLosesOrRegainsItsGateway`.
