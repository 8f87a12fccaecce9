# On a serial line a healthy drive misses the action bound

**Found by.** A tester of the clients and connectors, on real processes.

**Showed.** With 31 scattered registers and 60 ms a request, a survey takes 1.9 s. The last of eight writes came 17.6 s after the commit, and a hold of 5 s lasted 9.5 s.

**Cause.** A write waits for a whole survey that began after it was owed, and another follows it.

**Open.** Two changes were worked out on paper, and neither was built.

- Between writes, read only the register that was just written. That meets the bound here, but widens the time in which an override is written over.
- Between writes, read only the actuators. That is safe if the sensors are still read every 3 s, which by arithmetic leaves about 10 s for this part and up to 8 s for the hold.

The second was looked at again, once the actuators could be read alone. To fit this part into the bound, the sensors would be read every 2.9 s where it is now 1.9 s, so a `when for` timer would miss longer dips.
And it does nothing for a drive whose scattered registers are actuators. So either the look for an override or the sensors' freshness must give, and both are worth more than the lateness.

**Test.** `WiredMetersTest.eightWritesToADriveOfThirtyScatteredRegistersOnASerialLineAreMadeInTime`, which is expected to fail.
