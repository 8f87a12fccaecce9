# On a serial line a healthy drive missed the action bound

**Found by.** A tester of the clients and connectors, on real processes.

**Showed.** With 31 scattered registers and 60 ms a request, a survey takes 1.9 s. The last of eight writes came 17.6 s after the commit, and a hold of 5 s lasted 9.5 s.

**Cause.** A write waits for a whole survey that began after it was owed, and another follows it.

**Why it stayed open.** Both ways out that were worked out on paper kept the survey as one piece, so either the look for an override or the sensors' freshness had to give.

**Fix.** The unit of work is one request. Before a write the gateway reads that point, the lines before it, the signals, and the other actuators if they take no more than four requests.
After it, it reads that point. Routine readings go on between, and one that is 2.5 s old takes every second turn.

**Cost.** On equipment with many scattered actuators, an override of one that the part does not command is seen only at its routine reading.

**Test.** `WiredMetersTest.eightWritesToADriveOfThirtyScatteredRegistersOnASerialLineAreMadeInTime`.
