# Equipment that first joins after a restore refuses a safety stop

**Found by.** A review of [the fix for new equipment](new-equipment-joins-as-overridden.md).

**Showed.** In a directed test, a fan that joined a later epoch with no record of any write showed `override`, and refused a `safety` stop.

**Cause.** A lost log may have had its join, so [it is left as it is found](../wired-equipment/resume-restarts-a-stopped-fan.md). That doubt was kept as if another writer had been seen.

**Fix.** Such an override is *presumed*, until the register is seen to change. A `safety` part whose commands are all zero or false gets past it, and nothing else is written. The first try passed its directed test and failed on real processes, because the shard refused the part without asking the gateway.

**Cost.** A `safety` transaction on overridden wired equipment is refused one round trip later. A new field in the gateway's file. If that file is lost, the override counts as seen.

**Holds.** The first fix refused a `safety` hold at 0 for a fan that was found stopped, because its end would start the fan. Now the gateway's file keeps the presumption through the hold, and the device shows `override` meanwhile. If that file is lost during the hold, the presumption is lost with it.

**Tests.** In `OverrideTest`: `aFanThatIsFoundRunningWithNoRecordTakesASafetyStopAndNothingElse`, `aFanThatIsFoundStoppedWithNoRecordTakesASafetyHoldAtZero` and `theEndOfASafetyHoldStartsNoFanThatWasFoundStopped`. The case `late-joiner-takes-a-safety-stop`.
