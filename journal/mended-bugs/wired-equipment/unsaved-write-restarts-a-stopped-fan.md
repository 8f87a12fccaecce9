# A write that never reached the gateway's disk started a stopped fan again (mended)

**Found by.** A review of [the fix for a gateway's restart](gateway-restart-restarts-a-stopped-fan.md).

**Showed.** A fan at 0 took 80, and its gateway died before saving the answer. The fan was stopped at its panel. The gateway returned and wrote 80.

**Two runs that cannot be told apart.** A crash just before the write, and one just after it with a stop at the panel, leave the same files and registers.

**What failed.** 0.4.1 wrote again if it was back within 20 s, because its tests demanded both actions for those same inputs. The 20 s went by the date, and using the steady clock made it worse. A forced move and the end of a hold were not covered.

**Fix.** The gateway notes a start on disk before it sends it. One that finds the note and a stopped output [presumes an override](../matches-and-time/late-first-join-is-an-override.md), however soon it is back. So does one that lacks its files, has an old copy, or takes over from another.
A point that must start all the same says `in_doubt` = `write`. See [the design](../../decisions/wired-equipment/accounting-for-registers.md).

The end of a hold waits up to 250 ms for its note. If the disk hangs it is written without one, and the shard's log of what was written serves instead. Noting it when the hold begins was passed over: every hold that ended while its gateway was down would have needed a hand-back.

**Cost.** A crash in the moment of a start leaves it pending with an alarm, even at `safety`.

**Limits.** If the disk hangs, and the gateway dies before the shard has heard of the write, nothing records it. A running gateway still repeats a start that got no answer, as the manual's limits say. That includes one that an edit cuts short: `WiredEditTest` had a refused start wait for a hand-back after an edit of its range.

**Tests.** `DoubtfulWritesTest`, `OverrideTest.aStopIsNotUndoneByAGatewayWhoseDiskLacksTheAcceptedWrite`, the check `started-once` of `soak --wired`, and the case `unsaved-start-is-not-repeated`.
