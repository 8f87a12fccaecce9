# Devices with crossed interlocks wait for each other after a plain pause

**Found by.** An independent test of the fixes to restores, on real processes.

**Showed.** After a pause and `resume --yes` with their gateway down, two devices whose interlocks cross did not join. A `safety` transaction of two stages aborted, which 0.4.0 committed.

**Cause.** Devices that were not compared may differ from the store, so [neither may move first](../backups-and-recovery/unguarded-resume.md). Nothing compares them once the building has resumed.

**Passed over.** Trusting the store after a pause with no restore. The log cannot tell a drill from a pause that follows a lost disk while the gateway is down.
Asking a device when it asks to join does not work either: by then it has dropped its memory.

**Fix.** `LateComparisons`. The roster keeps such a device in its former incarnation, so it is not told to join. When it is heard, it is asked the questions of `compare`.
One that agrees joins at once, and the others follow. One that differs waits as before. Nothing new is logged, so a new leader simply asks again.

**Tests.** `InterlockEditsTest`, with the devices jammed, and with their gateway down and a new leader. `WiredInterlockTest` has the same for Modbus.
