# A wrong clock ended every long hold

**Showed.** One coordinator with a wrong date ended long holds within seconds, after a restart or a mere hand-over.

**Cause.** A new leader took the gap between its date and the last entry's for an outage, and aged holds by it.

**Fix.** The date times nothing. A hold runs on the steady clock and on its device's own, and the first to reach the end ends it. Ageing only at a device's boot was not enough, since a wrong clock and a boot can coincide.

**Cost.** If the device and all of its shard's coordinators were off during one hold, it lasts longer, by the shard's outage at most. Nothing that ran can know better, and the date cannot be told from a wrong one.

**Tests.** `LongHoldTest`, `HoldTest.noWallClockShortensAHoldThroughAnOutageOfItsWholeShard`.
