# A device with a tiny allowance spent more than the table allows (open)

**Found by.** The seeded simulation, seed 9504444. It fails alike at 95a32ad4.

**Showed.** A sensor with 0.3 µA, a twentieth of the default, spent 69,943 µC in 91 s of faults. `battery-bound` allows it 62,292.

**Cause.** Not traced, and no fix was tried, for lack of time.

**Test.** `FailingSeedsTest.aDeviceWithATinyAllowanceKeepsToIt` is the expected failure.
