# After coordinators came back on old disks, a gateway took its own write for an override

**Found by.** A tester of the clients and connectors, on real processes.

**Showed.** The log had lost a write of 70, and a new epoch was resumed before the gateway started. The drive was never given the store's 40, and showed `override`, so even a `safety` stop was refused.

**Cause.** Since [the fix for equipment that is moved back](modbus-override-written-over-after-move-back.md), a gateway that joins afresh took the log's word over its own files.

**Fix.** The log says which incarnation told it of the outputs. If that is no later than the files' own, and they are no old copy, the files stand.

**Cost.** One logged number. A gateway that dies between blanking its state and its welcome still takes the log's word; that is by reading, and writes nothing.

**Tests.** `OverrideTest.aWriteThatALogOnAnOldDiskHasLostIsNoOverride`, and `MovedBackTest` for the other side.
