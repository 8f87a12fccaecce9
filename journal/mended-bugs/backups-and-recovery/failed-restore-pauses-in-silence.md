# A restore that could not succeed paused the buildings that it reached

**Found by** an independent test of the operator's tools, on real processes.

**Showed.** With a site's line down, `restore --yes` exited with 1 and said only to ask again when the line was back. The building in the data centres was left paused, so its `safety` rules did not run. A building without a majority had the same effect.

**Cause.** The first thing that it asked of each building was to pause.

**Fix.** A building that is missing from the status must answer a harmless question first. The command also says where to look if it fails.

**Not covered.** A building that is lost after that check still leaves the others paused.

**Tests.** `BrokenRestoreTest.aRestoreThatCannotReachOneBuildingPausesNoOther`, and the case of this name.
