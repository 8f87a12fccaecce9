# A gateway's hung disk kept a timed hold, with no alarm

**Found by.** A tester of an operator's work, on real processes.

**Showed.** A hold of 8 s still stood after 62 s, while the fan was `ok` and shown running. An edit then stopped the cell's radio too.

**Cause.** Every write and every word waits for the disk, with no limit. Opening files waited for it on the gateway's loop.

**Fix.** After 5 s the equipment is said to be `silent`, which is an alarm. Opening files gives up after 3 s, and at once while that try still hangs.

**Open: the hold still lasts until the disk returns.** Nothing was built for that. Ending it without the disk would make a write that no file explains. A restart would take that for an override and
write nothing more, and the files would still have the hold. A restart cannot be taught to excuse it either: a person who sets the register to the value under the hold leaves just the same state.

**Cost.** The radio may stand still for 3 s at an edit.

**Tests.** `WiredFanTest.aHoldThatAHungDiskKeepsFromEndingRaisesAnAlarm`, `RealWiringTest.aSlowDiskIsWaitedForOnceAndWhatItOpensLateIsUsed`. `WiredFanTest.aTimedHoldEndsOnTimeThoughTheDiskHangs` is an expected failure.
