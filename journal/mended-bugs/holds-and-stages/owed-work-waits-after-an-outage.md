# The end of a hold, and a later stage, waited long after an outage

**Found by.** A tester of the core, by reading.

**Showed.** In simulation, a stage after `then` acted 16 s after its device was back. A hold whose device had lost count was still in force 12 s after its gateway was back, and with a longer outage could have been for 256 s.

**Cause.** The pause before the next try doubled with each failure, up to 25 s for a stage and 256 s for a hold, and the return of a gateway did not end it.

**Fix.** A try that has waited out its deadline and woken nobody no longer lengthens the pause, and is followed by the shortest one. So a try is nearly always waiting when the device returns.

**Cost.** During an outage each such part has an aborted attempt on record every 25 s, where a stage had one in 50 s and a hold one in five minutes.

**Test.** `OwedAfterAnOutageTest`.
