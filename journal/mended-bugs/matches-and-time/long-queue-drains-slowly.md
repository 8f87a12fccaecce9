# A rule that joins a sensor with a long queue drained it slowly

**Found by** the tester of the fix for [many-tuples-go-by-arrival](many-tuples-go-by-arrival.md).

**Showed.** 480 tuples took 6.0 s on real processes, against 1.4 s before that fix.

**Cause.** At each review, `MissRecorder` compared every tuple of a step with every tuple of the step before. Steps had grown from 16 tuples to 512,
so a drain grew with the cube of the queue. The first guess, that copying steps into sets took the time, was wrong: mending that changed nothing.

**Fix.** The comparison is made only if another line shares a variable, and then in one walk.

**Cost.** None. On a virtual clock, 500 tuples take 0.12 to 0.17 s of processor time, against 0.66 to 0.73 s before. Each review still lists up to 512 tuples.

**Test.** `LongQueueTest` compares the processor time of a long queue with that of as many tuples in short ones.
