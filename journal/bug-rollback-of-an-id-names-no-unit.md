# Rolling back a first `hardware_id` names a unit that does not exist (open)

**Found by.** The tester of the fix for [rollback-of-rename-readmits-old-unit](bug-rollback-of-rename-readmits-old-unit.md), on real processes. 0.2.0 does the same.

**Showed.** A device was given a mistyped id, and the edit was rolled back. It became unit 2, which was in neither version, and commands ended `unreachable`. Nothing said why.

**Cause.** Another id counts as a replacement, and a unit that was replaced is never let back in by its name, since it may have been stolen.

**Not tried,** for lack of time: refusing such an edit, with the ids that it could mean.

**Test.** `HardwareIdTest.undoingAMistypedIdGivesTheInstalledUnitBack` is the expected failure.
