# A restore ran a loop again

**Found by.** A trial of aggregates and loops, on real processes.

**Showed.** A loop with `every 1d` dosed again 16 s after its last dose, once its backup was restored into an empty cluster. A backup from before the dose did the same in place.

**Cause.** A loop knew its last step only by the tuple in its bag. A restore put an older one there, or one with the time of another clock.

**Fix.** `LoopRests` treats that time as the rest of a rule with `at most every`. A backup has its age, to which a restore adds the time for which the backup has lain. The shard's own last step counts if it is later.

**Cost.** Cluster version 7, and one record in a backup for each loop.

**Not changed.** A backup of 0.5.0 or earlier has no such age, so in a new cluster its loops run at once.

**Tests.** `SequenceEditsTest.aLoopRunsOnceAPeriodThroughARestore`.
