# After an older backup, rules on `health` can still fire at `resume`

**Found by.** The author of the fix for `health-rules-fire-after-restore`.

**Shows.** As that bug did, when a backup without health goes into empty coordinators (P25, P70).

**Cause.** The bag `health` is empty until the devices have joined, and the file has nothing to fill it with.

**Open.** Nothing was built. Calling each device ok would be as wrong for one that had failed. What is left to try is to hold back each rule that reads the health of a device that is yet to be judged, in whichever building the rule runs.
`restore` says that such a backup lacks health, and those rules can be disabled before `resume`.

**Test.** `RestoredDevicesTest.norAfterABackupThatHasNoHealth`, which is expected to fail.
