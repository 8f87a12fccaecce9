# A restore that failed left other buildings paused

**Found** by a trial of backups, on real processes.

**Showed.** A site's line failed just as a restore paused the buildings. The restore failed, and a building in the data centres stayed paused, so smoke did not stop its fan.

**Cause.** Only an operator ended a pause. A failure a step later was worse: the building was also owed a load, and could not even be resumed.

**Fix.** A restore's pause of a building that was serving **lapses**. Unless the restore says within 15 s that a load is owed, the building compares its devices for up to 5 s, and resumes. The site changes only once every building is owed its load. A restore that fails before then takes that word back, and the pause lapses at once.

| Passed over | Why |
|---|---|
| The restoring node resumes what it paused | It may be the one that died, and it cannot reach the site behind the cut line. |
| Asking for reach once more | The line can fail after any question. |

A building that was paused or halted before, or whose log may be old, does not lapse.

**What is left.** A building that is cut off after it was told that a load is owed stays paused. It cannot tell whether the site has changed and the others were loaded.

**Cost.** One stored field, from cluster version 7. A restore that takes over 15 s from a pause to its next step fails whole.

**Tests.** `FailedRestoreTest`.

**A bare `rollback` after a restore into an empty cluster** was suspected too. It is refused already, which `MendingTest` shows.
