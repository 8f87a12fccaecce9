# A resume can pass over an interlock

**Found by.** A reading of the manual against the promises.

**What goes wrong.** After a restore, devices that would wait for each other join regardless of their interlock, with an alarm.

**Fix.** None: it is open.
`InterlockEditsTest.devicesThatWouldWaitForEachOtherAfterARestoreBreakNoInterlock` is expected to fail: the lamp goes out while the fan runs.
