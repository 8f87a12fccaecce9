# A device with a tiny allowance spent more than the table allows (open)

**Found by.** The seeded simulation, seed 9504444. It fails alike at 95a32ad4.

**Showed.** A sensor with 0.3 µA, a twentieth of the default, spent 69,943 µC in 91 s of faults. `battery-bound` allows it 62,292.

**Cause.** Not traced, and no fix was tried, for lack of time.

**No scenario yet.** The seed's written scenario, which lacks its other faults, holds in all of 48 streams of losses. So do a gateway that dies under the sensor's lock, with or without the
coordinators, and one that dies while it seeks devices that have no receiver. The sensor spent 2.7 days on transactions, so it listened until its own meter stopped it.

**Test.** `FailingSeedsTest.aDeviceWithATinyAllowanceKeepsToIt` is the expected failure.
