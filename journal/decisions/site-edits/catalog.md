# The catalog, and living without it

**Problem.** Something must hold the site, the tokens and the placement of shards, and firings must never wait for it.
Three things would naturally ask it: a restarted node (which shards are mine?), a request (who leads this building?)
and a gateway (where are my shards?).

**Choice.** The catalog is split by size. The sources and plans stay in its log. The rest is one small `Directory` that
every node keeps on disk, and fetches from whichever peer's heartbeat shows a newer version. The same heartbeats name
the groups that a node leads, and one is sent at once on winning an election. `ClusterTest` cuts all the catalog's
traffic, cuts the power of every node, and then commits.

These options were weighed on paper, and not built:

| Option | Why not |
|---|---|
| Every node a learner of the catalog | Each would store every plan, and a restarted one would wait for a catalog leader. |
| The catalog's leader pushes the directory | A wiped node stays blind while the catalog is down. |
| Finding leaders by redirect | A node without a replica learns of a dead leader only by timing out. |
| Logging the edit, and balancing when it is applied | Two releases could then disagree. A fact carries the whole new directory, at the price of one change at a time. |

**Keepers and shards are for ever.** A cell's epochs go into its frames' nonces. Moving the keeper when its last device
leaves would need a hand-over between two logs; keeping the cell in the old keeper's plan needs nothing. For the same
reason, and because it may owe outcomes, a building that leaves the site keeps an empty shard.

**A hole found while writing it.** A wiped node knows only the first token's hash, which may have been revoked since.
So until it has a real directory it answers every request with "ask again".

**Balancing.** Each shard has a preferred leader, and the leadership returns to it after it has been ready for 10 s. The
first balancer evened out replicas and then leaders, and a test that counts moves failed it twice. It took leaderships
from any node that led two more than the newcomer, so the busiest had to pass one on later; and it moved a leader's
replica by accident on a tie (three leader changes where one would do, adding a seventh node). Choosing the replica and
the leadership together gives the least possible number in all eight tested shapes. That is not proved in general.

**Wake groups.** A set joins a group while every set in it is at least three quarters of the whole. That merges purge
(five devices) with settle (four). Two thirds would also merge a pair into a triple, and wake half as many again.

**Size.** The tenfold campus (400,000 devices, 60,140 rules), in CPU time of one cold thread: 0.8 s to deflate, 4.4 s
to check, 3.3 s to compile. It logs 2.7 MB of source and 5.1 MB of plans. One whole `rouse apply` of it on four
coordinators took 60.5 s, on 32 cores at a load average of 96. Its 141 groups held about 1,000 elections meanwhile, so
that figure is mostly starvation, and says little about a quiet machine.
