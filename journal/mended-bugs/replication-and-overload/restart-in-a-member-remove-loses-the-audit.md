# A restart during a removal lost the audit

**Found by.** A trial of changes of members, on real processes.

**Showed.** A clinic's only coordinator was being replaced, and rebooted for 6 s while the new one copied its records. The removal finished, and the audit kept 8 of 95 commits.

**Cause.** A leaving node with no heartbeat passed for dead, so the search for records had nobody left to ask, and ended.

**Fix.** Only an operator can say that a node is dead. The directory notes that a leaving node has been up since its removal (`Seat.awaited`), and the searches for the audit, trends and history then wait for it, unless another member is whole. Removing it while it is down takes that back, and `rouse status` says so. A time limit was passed over, since any reboot can outlast one.

**Cost.** Cluster version 7. A node that dies in mid-removal with the only copy of some records stays listed until it returns or is removed again.

**Not changed.** A member that has given up trends for room still counts as having its copy.

**Tests.** `LastingAuditTest.leavingCoordinatorsThatRestartBeforeTheirAuditIsCopiedAreWaitedFor` and `leavingCoordinatorsThatDieAreGivenUpOnceTheyAreRemovedAgain`.
