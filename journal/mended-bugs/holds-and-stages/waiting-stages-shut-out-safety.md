# Waiting stages shut `safety` out of a device

**Found by** a trial of 0.5.0 on real processes.

**Showed.** After 87 `comfort` waits for a proof, every `safety` rule with a `then` on that damper aborted whole.

**Cause.** Each owed part counted as a lock that stood at the same time as all others, and lesser ones could fill everything.

**Fix.** Owed parts count for what they leave, and only the largest for its lock. See [the decision](../../decisions/holds-and-stages/room-for-owed-work.md).

**Cost.** Waits on one device are now bounded only by the heap.

**Tests.** `DeviceRoomTest#stagesThatWaitTakeTheRoomOfOne`.
