# A transaction that waited its turn probed a device without pause

**Found** in a trace of `soak` seed 84000173, where one request took 2,500 rounds in a second.

**Cause.** A waiting transaction keeps a device without a receiver attentive, and probes it when under 5.5 s of that are left. The gateway answers at once from what it knows.
That answer woke the transaction, which probed again, until the device itself was heard.

**Fix.** An answer that the gateway only presumed wakes nobody if the device was known to be attentive. It costs nothing.

**Test.** `VainMeetingsTest#aRequestThatWaitsItsTurnDoesNotProbeWithoutPause`. The gateway got 3,564 messages before, and now gets under 500.
