# Rejoining and recovery are one quorum rule

**Problem.** Raft assumes that a disk remembers. With the rejoin rule taken out, 27 of 150 fault seeds fail. With it, a
group in which everybody has restarted has nobody who may vote, so it needs a way to recover.

**Options.**
1. A separate protocol: members exchange log positions, pick the newest and restart Raft from it. Not built. It needs
   its own ballots to settle two recoveries at once, or a recovery against a leader that is still alive.
2. Chosen: the ordinary election with a larger quorum. A majority plus one, rejoined or not, shares two members with
   every other quorum, so one of the two remembers. Raft's refusal of an older log is the comparison. Founding is the
   case where all logs are empty. `Quorum` is the whole rule, for votes, commits and signs of life.

**What the reasoning added.**
- Winning is not enough for the voters to count as rejoined: one may have voted in a later term and forgotten. The
  winner commits their records with the larger quorum too.
- Only such a winner may. Otherwise a paused, deposed leader of five could commit with one laggard and two wiped members.
- Four of five wait 300 ms for the fifth, and any refusal restarts the wait. That is beyond the promise of one bad
  disk, but saves a group whose only good disk is a little slow to answer.
- MicroRaft repeats a vote to the same candidate without looking at its log. A wiped leader could win its own term twice.

**What I got wrong.** 3,000 random seeds passed at the first try, and two written traces then founded a live group again.
- A lone founder that had grown to three and was wiped listened for a leader for 250 ms. But it had been the leader, and
  its followers say nothing for 400 ms. Listening for 600 ms worked but slowed every start of a one-member group. Now a
  follower reminds a quiet leader after 150 ms. This is best effort: cut off from the others, the founder cannot know.
- Three founders that had all been replaced, and had deleted their copies, were started again. A removal now leaves a mark.
- The first reminder came from learners too. Seed 15 never elected anyone: a learner was ahead of the restarted leader,
  held it back, and could not stand itself. Only voters remind.

**Planted bugs.** Twelve rules were removed in turn. Eight were caught: trusting the disk (27 of 150 seeds), recovering
with a bare majority (5), replying before the sync (3), ignoring a refusal's term (10), keeping a dead leader's fragments
(74), counting unrejoined votes (all, since founding stalls), and, by written traces only, counting unrejoined
acknowledgements and skipping the wait for the fifth. Four were not: the spent vote, the repeated vote, committing an
earlier term by count, and any leader using the larger quorum. `ScriptedPeersTest` now catches each. Random seeds are
weak on these narrow orders. The final code passed seeds 0 to 5,999.

**The override** raises an epoch that every message carries, and not only the term. A returning member may have
committed entries that the new log lacks, so it must drop its log rather than reconcile it.

## A move that was called off

A newcomer deletes its replica once a leader has reported the voters settled without it. A later leader whose directory was still
old could then promote that newcomer and drop a good member, and one more failure left the shard without a majority for good. No
seed showed it; `ClusterTest` now scripts it.

Waiting until every voter has the new directory needs no log entry, but a voter can lose it again with its disk. So the leader
logs the directory's version as a **fence** before it reports, and a leader below the fence changes no members. It costs one entry for
each version of the directory during a move.

## In detail

These details were noted while 0.4.0 was being built. The manual leaves them out.

### Founding, and disks of another cluster

An empty disk cannot tell a new cluster from a lost one, so a node asks the others first.

| to | a node needs |
|---|---|
| found a cluster | Word from one more than half of the coordinators in its cluster file (all of three, four of five), and none that has a cluster. If the file lists coordinator-1, that must be among them: it may be a lone node that the others are to join. If it is one of five and gone for good, take it out of the file and give `--replicas 5`. |
| found a shard | A recovery's worth of its first members, and a directory in which it has never had a leader. If only a bare majority of them is up, and their logs are empty, those found it, and the rest join. Its first commit is a recovery, and needs as many. If one of three dies before that, or its disk hangs, the other two go on once the catalog has noted the founding, unless one of them has restarted since. |
| lead a group of one | Word from most of the coordinators in its cluster file, and none with a newer log or directory. Its disk may be from before the group grew. A forced group does not wait for the dead. |

Each of these also listens for 0.4 s after its start. What has been founded is only ever joined. If every copy of a shard is lost, it waits until it is
forced, and is then empty and paused.

A cluster draws an identity at its founding, which ends every message between its coordinators. A node with the disk of another cluster, such as the one
that a restore replaced, counts as down. While the others outnumber its own kind it also **stands apart**: it answers no gateway, tells clients why, and
changes nothing on its disk. Start it again with an empty one. A cluster that 0.1.0 or 0.2.0 founded draws its identity once all its coordinators are up on a later release.

A disk from before that names no cluster, so it is known by a **mark**: the time at which its site was applied, or a random number if it has no copy of the catalog.
The upgrade lists the marks of all its coordinators, and of the sites that it keeps. Any other such disk stands apart, even an old copy of the cluster's own that has
no catalog or too old a site. Until the version has risen, nothing tells two clusters apart.

A node's directory may be too old to list those who have the present one. So after a start, or 5 s without the catalog's leader, it takes a newer directory
from any coordinator with a good certificate, except one that it knows to have been removed.

### Forcing recovery

If the missing members will never return, start replacements under the same names with empty disks. Failing that, start all
the survivors, one of them with `--force-recovery`. Make sure first that the others are not still serving behind a partition.

After 15 s that node watches the groups that it holds for 3 s. It forces each that no node led meanwhile, and whose members that are up are too few
to elect a leader; its log says why it left any other. The survivor with the newest log becomes the only voter, in a term above all earlier ones,
and **entries that only the others held are lost**. Members that are added again drop their logs and history, and copy its own.

| forced | then |
|---|---|
| A shard | It is paused in a new epoch until `rouse resume`, through any restart. It is given the site in force if it had missed that. If the catalog was forced too, wipe any device that was added, moved or replaced in versions that both lost. |
| The catalog | It takes tokens, certificates and members from the newest directory of any node that is up. The site's version jumps by 1,000, and has the last files that the survivor had. Buildings keep what they run until the next `apply`, which goes to all of them: apply the newest files that you have. That first asks every building for its devices' addresses and units, so each needs a leader on this release. Until then `rouse plan`, `backup` and `replace` are refused if any building runs newer files. |

## Founders and witnesses, in 0.5.0

A node with an empty disk cannot tell a new cluster from one that it has forgotten, so it asks the others first. The
**founders** are the lowest numbers in the cluster file. They found a cluster only if their files agree on that, and all of
three, or four of five with the lowest among them, say that they have none. A low number that the file lacks counts as a
coordinator that does not answer, until an operator says that no cluster exists. Empty coordinators 1 to 3 whose file lists no
others cannot be told from a first start.

A lone member's disk might date from before its group grew or moved. Its **witnesses** are the coordinators that the
cluster file puts at the building's site, or all of them for a group of no site.

- It takes in another member only once most of the other coordinators, and most of the others at its site, have that
  news on disk. Until then the building serves, and shows as `moving`.
- After a start, it leads only when most witnesses have nothing newer, and it has compared logs with every other
  coordinator that should hold the group. A forced recovery waives this until the next start.
- A site's only coordinator [needs another witness](../../../docs/guide/sites.md#a-sites-only-coordinator). It tries its line for
  3 s, and then goes by a gateway. Gateways keep their newest directory on disk, and send it to that coordinator twice
  a second. A directory that came from a disk without a witness vouches for nothing.
- At a site, it tells its gateways and the other coordinators how far it has committed: two of them at once, and the rest with
  their heartbeats. After a start it does not lead if one has seen more than its log holds. It gives its gateways up to
  3 s to say so.

A larger group makes the same comparison before it counts the vote of an empty disk, because that member may have left
and be on its way back.
