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
