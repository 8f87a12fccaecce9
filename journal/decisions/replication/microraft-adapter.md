# How much of MicroRaft is used

**Plan.** Run MicroRaft 0.9 whole, on a fast clock, and patch its known traps at the transport.

**What its source showed.** Most of what we need is at odds with its leader side:
- One append is in flight for each follower, every commit is broadcast, and a lost message waits out a backoff.
- Its store must sync before returning, on the thread that many groups share.
- Its counting cannot leave out a member that has not rejoined, and commits on half of four or six.
- It refuses proposals when too many are pending, which after a restart includes the whole log since the snapshot.
- A snapshot taken by hand soon after a restart can move the head of its log backwards, onto empty slots. Installing
  one loops over every index skipped. Restoring more entries than its ring holds overwrites them silently.
- A follower ignores a whole append that starts below its commit index, which breaks a pipeline.
- A node that replays its own removal ends, even if it was added again. Exceptions of the machine are swallowed.

These were read, not run.

**Options.** Rewriting messages and follower state on their way in and out would have kept its loops running while
undoing most of what they decide. A Raft of our own would have given up its tested handlers. Neither was built. Chosen:
its node is driven as plain calls (`Raft`), and keeps the term, role, log, members, vote granting, append checking and
apply loop. Timers, sending, counting and snapshot transfer are ours (`Election`, `Leader`, `FollowerProgress`, `Follower`).

**The cost.** It uses `io.microraft.impl`, so the version stays pinned, and the commit rule is our code, tested only by
our tests. What is left of the library is a few hundred lines' worth: if it gets in the way, replace `Raft`, `MicroRaftModels`
and `MicroRaftAdapters`.

**Results** on the virtual clock: two messages for each follower and entry, none for the commit; 20 a second for each
follower when idle; commits under 2 ms while the leader's syncs take 450 ms; a follower that lost 5,000 entries repaired
in under 40 messages.

**A wrong guess.** I thought random timeouts checked on a 50 ms tick were random enough. In 1,000 failovers of three
members the worst took 1,310 ms, and over 1,500 ms once I delayed the backoff: two members whose ticks coincide have only
two or three moments to choose from, and split the vote again and again. With an exact timer the worst is 743 ms.

**Open.** The benchmark of 75 members in one JVM had no elections under G1 in two runs (p99 58 and 62 ms). Under Java
17's ZGC its p99 was 1,035 ms with five elections, and 447 ms with none in a second run that logged no allocation stall.
The machine's load was 18 to 43 on 32 cores. I did not find the cause.
