# Equipment that closes its connections voted yes and was never written

**Showed.** A controller closed its connection after each answer. The damper moved, and the fan did not.

**Cause.** Each write followed a reading, and so met the connection that the reading had used up. A broken connection was reported on purpose, lest a silent reconnection hide a restart.

**Fix.** A request whose connection had been used, and closes under it, is sent once more on a new one. That hides no restart, because a restart is now judged by the registers and the signals, and not by the connection.

**Tests.** `ModbusPortTest.aUnitThatClosesAfterEachAnswerGetsEachRequestOnce`.
