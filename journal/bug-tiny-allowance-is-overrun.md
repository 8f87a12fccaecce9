# A device with a tiny allowance spent more than the table allows (open)

**Found by.** The seeded simulation, seed 9504444. It fails alike at 95a32ad4.

**Showed.** A sensor with 0.3 µA, a twentieth of the default, spent 69,943 µC in 91 s of faults. `battery-bound` allows it 62,292.

**Cause.** It takes three things. A slow answer from the shard teaches the sensor to listen long for each receipt. It then holds a lock that it was asked for, and has a sample to report. And its gateway
dies. `Patience.listensForOutcome` books that listening on transactions, about 250 ms for each repeat, until the meter stops the device at 2.75 days. No fix was tried.

**Wrong guesses.** The seed's written scenario, which lacks its other faults, holds in all of 48 streams of losses. So do a gateway that dies under a lock with no slow answer before it,
and one that dies while it seeks devices that have no receiver. The meter gave it away: 21 s awake for 84 frames.

**Test.** `TinyAllowanceTest` is the expected failure.
