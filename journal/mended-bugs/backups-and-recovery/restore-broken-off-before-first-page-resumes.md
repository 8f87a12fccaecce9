# A restore that broke off before its first page left buildings that resumed

**Found by.** A tester of the operators' procedures.

**Showed.** The coordinator that served a restore into empty coordinators was killed while the buildings installed the backup's site. `compare` found nothing, and `resume` went through with none of the backup's bags.
A token was then taken for the second time (P70, P4).

**Cause.** Only a loaded page marked a restore as begun, and the first comes after the site.

**Rejected.** Marking it in the restore's pause. If one building could not be paused, or the site was refused, all the others would be locked out although nothing had changed.

**Fix.** Once all are paused, and before the site changes, each logs that it is owed a load. Until it has that, through any further pause, it refuses to resume or to be backed up. If the site is refused, the marks that this restore made are taken back.

**Cost.** One more entry in each building. A restore that breaks off after it must be run again, even if it had changed nothing else. It needs cluster version 3.

**Tests.** `BrokenRestoreTest`.
