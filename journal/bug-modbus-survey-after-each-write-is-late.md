# On a serial line a healthy drive misses the action bound

**Found by.** A tester of the clients and connectors, on real processes.

**Showed.** With 31 scattered registers and 60 ms a request, a survey takes 1.9 s. The last of eight writes came 17.6 s after the commit, and a hold of 5 s lasted 9.5 s.

**Cause.** A write waits for a whole survey that began after it was owed, and another follows it.

**Open.** Two changes were worked out on paper, and neither was built.

- Between writes, read only the register that was just written. That meets the bound here, but widens the time in which an override is written over.
- Between writes, read only the actuators. That is safe if the sensors are still read every 3 s, which by arithmetic leaves about 10 s for this part and up to 8 s for the hold.

**Test.** `WiredMetersTest.eightWritesToADriveOfThirtyScatteredRegistersOnASerialLineAreMadeInTime`, which is expected to fail.
