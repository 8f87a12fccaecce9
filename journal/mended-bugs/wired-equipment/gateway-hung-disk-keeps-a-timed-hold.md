# A gateway's hung disk kept a timed hold

**Found by.** A tester of an operator's work, on real processes.

**Showed.** A hold of 8 s still stood after 62 s, while the fan was `ok` and shown running. An edit then stopped the cell's radio too.

**Cause.** Every write and every word waits for the disk, with no limit. Opening files waited for it on the gateway's loop.

**Fix.** After 5 s the equipment is said to be `silent`, which is an alarm. Opening files gives up after 3 s, and at once while that try still hangs.

**The hold itself.** At first it still lasted until the disk returned. The fear was that ending it would make a write that no file explains, and that a restart could not excuse that write without also
excusing a person who sets the value under the hold.

That was a wrong guess: a restart need not excuse it. While the files still have the hold, the value under it is an override, whoever wrote it, and nothing is written. When the hold's time is up the
register shows what is wanted, which ends the override. So the end of a hold needs no record beforehand, and the [reconciler](../../decisions/wired-equipment/wired-reconciler.md) writes it without the disk. Only a hold under the hold
needs care, since both may have run out by the restart: its value is counted as one that the register may show.

**Cost.** The radio may stand still for 3 s at an edit. If the gateway dies before its disk returns, a hold of over a minute shows a false `override` until the gateway's own count ends it.

**Tests.** `WiredFanTest.aTimedHoldEndsOnTimeThoughTheDiskHangs` and `aHungDiskRaisesAnAlarmUntilItReturns`, `TimedHoldsTest`, and `EquipmentFolderTest.aSlowDiskIsWaitedForOnceAndWhatItOpensLateIsUsed`.
