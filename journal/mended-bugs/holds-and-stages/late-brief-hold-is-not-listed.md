# A brief hold that was delivered late left the lists while it drove its output

**Found by.** A tester of the core, on real processes.

**Showed.** A hold of 30 s reached its fan 25 s after the commit. For its last 24 s `rouse holds` said "Nothing is held", and `rd` showed the base value.

**Cause.** The device counts from when it gets the hold. The shard counted a brief one from the commit.

**Tried, and undone.** The shard counted from a late acknowledgement. That brought [ended-brief-hold-is-listed-again](ended-brief-hold-is-listed-again.md), which is worse: an acknowledgement says nothing of when the device acted.

**Passed over.** Reporting the end of every brief hold costs a frame for each, and the lists would still not know when it will end.

**Fix.** A commit is decided while the device has its lock, so the lock's age bounds the delay. If that is half a second or more, the device numbers a sample as the hold begins (`LateHolds`). A sample has an age, so the shard dates the hold rightly
however late it hears. A brief hold whose part is still pending is no longer forgotten when another is claimed.

**Cost.** One sample for a late brief hold, and none for a prompt one. Older gateways pass it on, and older shards ignore it.

**Not covered.** Firmware of 0.2.0 does not report, and no shard can tell without that. Nor does firmware up to 0.4.0 whose backlog is full.

**Tests.** `LateHoldTest`.

## With a full backlog

A fan with a full backlog dropped the report. It now keeps up to 16 reports on holds in RAM, with their dates, and numbers them before any other sample once it has room. Reserving room in the backlog was passed over, since every
sensor would pay for it. `LateHoldTest#aLateHoldIsListedThoughItsDevicesBacklogWasFull` shows it.
