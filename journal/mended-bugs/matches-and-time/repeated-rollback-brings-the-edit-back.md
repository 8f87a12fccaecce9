# A repeated rollback brought the bad edit back

**Found by** an independent test of the operator's tools, on real processes.

**Showed.** With a site's line down, `rouse rollback` exited with 1 and said to apply it again. The second run put the bad version in force, and a fan went back to its bad speed.

**Cause.** Without a version it takes the one before the present, which after a rollback is the one that was undone.

**Fix.** Directly after a rollback the command needs a version, and names both. Repeating the last rollback silently was passed over, since somebody may mean to undo it.

**Cost.** A script that undoes a rollback with another must name the version.

**Tests.** The rollbacks in `DailyWorkTest`, and the case of this name.
