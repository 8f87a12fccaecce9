# A wrong clock ended every long hold

**Showed.** One coordinator with a wrong date ended long holds within seconds, after a restart or a mere hand-over.

**Cause.** A new leader took the gap between its date and the last entry's for an outage, and aged holds by it.

**Fix.** The date times nothing. A hold runs on the steady clock and on its device's own, and the first to reach the end ends it. Ageing only at a device's boot was not enough, since a wrong clock and a boot can coincide.

**Cost.** If the device and all of its shard's coordinators were off during one hold, it lasts longer, by the shard's outage at most. Nothing that ran can know better, and the date cannot be told from a wrong one.

The independent check met that cost once: a hold of 61 s ended 13.7 s late, by its device's own count, after an outage of 18 s of its shard and two power cuts of its device. The judge had allowed for neither count's gaps, though release 0.2.0 already said that such a hold goes on for what flash says is left. It now allows the smaller of the two gaps, and nothing if either had none.

**Tests.** `LongHoldTest`, `HoldTest.noWallClockShortensAHoldThroughAnOutageOfItsWholeShard`.
