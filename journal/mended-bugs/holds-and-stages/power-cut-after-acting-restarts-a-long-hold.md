# A power cut just after acting restarted a long hold

**Found** by an independent test on real processes. A hold of 65 s lasted 103 s.

**Cause.** The shard counted from the acknowledgement, which the power cut had put off.

**Fix.** A device reports the beginning of each lone long hold, as a sample that outlasts a power cut. The shard dates it from the sample before. Counting from the commit was passed over,
since a commit that was long on its way would end its hold early.

**Cost.** One more report for each long hold. It needs new firmware. If the sample before was kept back too, its date is only a guess, and the hold still counts from the acknowledgement.

**Tests.** `HoldThroughPowerCutTest`, and `checks/bugs/run power-cut-after-acting-restarts-a-long-hold`.
