# A loop rested for nine minutes after its device was back

**Found by** an independent test of loops in the simulation. A 15 s jam of the loop's actuator overlapped a 2 s outage of all coordinators.

**Cause.** The device was logged as `silent`. A loop passes such a device over, so no transaction sought it. Without the outage its gateway went on trying to deliver a release, and so heard it.
A new leader or gateway has no such errand, and the device was heard only at its next heartbeat. Aggregates and alternatives pass a silent device over too.

**Fix.** A leader has the gateways seek every wireless device that shows `silent`, as it did only for those with a `heartbeat`. The tries are routine, so they go in the device's windows.
Probing from the loop alone was passed over, since it leaves the other readers of health.

**Cost.** One item to the gateway every 4 s for each silent device, so its shard does not wholly rest. On the air, the gateway's usual tries, which thin out to three in 90 s. After a silence of
many minutes, a device that returns without a word of its own is found only at the next of those.

**Test.** `HeldBackRulesTest#aLoopGoesOnOnceItsSilentDeviceIsBackWhoeverHasRestartedMeanwhile`. It failed for a leader, all coordinators and a gateway alike.
