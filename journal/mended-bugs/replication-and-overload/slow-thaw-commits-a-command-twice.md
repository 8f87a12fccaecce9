# A coordinator that woke slowly still committed old commands

**Found by.** The tester of the fix for [paused-coordinator-commits-a-command-twice](paused-coordinator-commits-a-command-twice.md), on real processes.

**Showed.** After 11 minutes, a node that ran 10 ms in each 100 committed 190 of 200 abandoned requests again. So did a plain SIGCONT on crowded cores, for two of three. The MQTT bridge ran old orders likewise.

**Cause.** The first fix doubted only what was read within 2 s of a standstill, and a starved process reads its sockets later.

**Fix.** For five minutes after a standstill, a transaction waits as an order does, and is dropped if its client has hung up. The wait is five timers, so that the sockets are read in between. The bridge distrusts the whole connection, and makes a new one.

**Cost.** 50 ms for each transaction through that node in those five minutes, also after a forward step of its clock by over a minute.

**Test.** `PauseDetectorTest`, `AdminRoutesTest.anOrderIsNoLongerAwaitedOnceItsClientHasHungUp` and `UnconfirmedEventsTest.anOrderIsNotRunOnAConnectionThatTheBridgeHadBeforeItStoodStill`.
