# A device was not reached after its gateway's jam (open)

**Found by.** The seeded simulation, seed 9604515. That seed holds at 95a32ad4, so the bug may be new.

**Showed.** A gateway was jammed for 83 s. A probe of one of its devices began 17 s after that had ended, and aborted as `unreachable` 15 s later. It was the last probe.

**Cause.** Not traced, and no fix was tried, for lack of time.

**Shrunk.** It is not rare. With six devices two hops out at 20% loss, each asked for five times during the jam, one is missed in 10 of 12 streams of losses.

**Test.** `LongJamTest` has the expected failure.
