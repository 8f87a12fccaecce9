# A failover between a doubt and its commit lost the mark

**Found by** a trial of 0.5.0 on real processes.

**Showed.** A firing that would have said `may_be_repeat` committed without it under the next leader.

**Cause.** The shares that may have kept the last match up, and the doubt that their word leaves, were only in the leader's memory.

**Fix.** A rule's past has both, from cluster version 7 on, even if it has no steps. They outlast an outage too. A renamed rule has no past, so it still loses them.

**Cost.** One lazy fact as a doubt begins, and one as it ends.

**Test.** `LateCommitTest.aDoubtOutlastsItsLeader`, with the change of leader at three points.
