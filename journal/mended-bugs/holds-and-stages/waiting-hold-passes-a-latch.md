# A waiting hold passed a newer latch

**Found by** a trial of 0.5.0 on real processes.

**Showed.** A `normal` hold that waited after `then` opened a damper that a staged `safety` put had since latched.

**Cause.** A `safety` follow-up looked at the owed holds only as far as the first `safety` part, which it took for its own.

**Fix.** It looks as far as its own part. A `safety` put in any stage also ends the wait for a proof whose `do` holds that output at a lower priority.

**Cost.** None.

**Tests.** `StageInItsTurnTest#aStagedSafetyPutEndsAWaitingHoldBehindAnOlderSafetyStage`.
