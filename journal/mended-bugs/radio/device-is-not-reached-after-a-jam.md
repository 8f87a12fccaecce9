# A device was not reached after its gateway's jam 

**Found by.** The seeded simulation, seed 9604515. That seed holds at 95a32ad4, so the bug may be new.

**Showed.** A gateway was jammed for 83 s. A probe of one of its devices began 17 s after that had ended, and aborted as `unreachable` 15 s later. It was the last probe.

**Cause.** A silent device got three tries after each pause, and the pause was a sixth of its silence. After 83 s that is three tries in 15 s, and over two poor hops three tries often all fail.

**Fix.** Two things, since the jam may be the cell's or one device's.

- When a cell is heard after nobody was for over half of a device's silence, the device gets 24 tries at once. Starting its pacing afresh was passed over: a dead device in a quiet cell would start again at each neighbour's heartbeat.
- The pause stays at 3 s from 18 s to 100 s of silence, and then grows as the square, to the same 90 s at nine minutes. Most tries used to be spent in the first half minute. A device that hears and is not heard pays for each, so they cannot simply go on.

**Shrunk.** It is not rare. With six devices two hops out at 20% loss, each asked for five times during the jam, one is missed in 10 of 12 streams of losses.

**Test.** `LongJamTest` 
