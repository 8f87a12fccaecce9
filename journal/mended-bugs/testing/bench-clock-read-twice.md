# One cell's record ran 17 ms ahead of the others

**Showed.** Two runs on real processes failed `locked-at-decision`. In one, all 22 listed violations were in one cell, whose transactions "began" before their samples.

**Cause.** `Agenda` took the distance between the wall clock and the monotonic one by reading each once, and kept it for the whole run. A thread that lost its
processor between the two readings added the whole stall. This was found by reading. The real failure was not reproduced, but a loop that stalls there gives the same shift.

**Fix.** The wall clock is read between two readings of the other, up to 100 times, and the closest pair counts. `Play` read the two clocks in the same way for time 0, which shifted
faults and requests against the stimuli, and now uses the same function.

| other way | why not |
|---|---|
| Reading the wall clock for each line | The hardware dates a step by when it was due, so that lateness does not add up. |
| A wider slack in the checks | It would hide real faults of that size, and a stall has no bound. |

**Test.** `AgendaTest.aThreadThatLosesItsProcessorBetweenTwoClocksDoesNotShiftTheRecord`.
