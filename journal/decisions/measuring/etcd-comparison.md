# Being fair to etcd

The aim was 20 times etcd's rate on a hot counter and twice on spread ones. A comparison is only worth having if etcd is used
well, so each choice went its way. All runs shared a 32-core machine with other work, at a load of 30 to 70.

- **Client.** Bare gRPC calls, with nothing between them and the wire. The JSON gateway would have been easier, and slower.
- **No read before the write.** A client remembers each counter's revision, and a failed swap returns the new value.
- **Connections.** With 1, 4 and 64 for the 64 clients, spread ran at 5,415, 6,443 and 3,372 a second. Four is the default.
- **Backing off.** Retrying at once gave 66 to 137 increments a second on the hot key. A random pause of up to 100 ms gave 322,
  with a p50 of 3 ms and a p99 of 3 s: one client wins for a while and the rest starve. Both are reported.
- **Starved clients count.** An increment still under way at the end is among the waits.

The first full run gave 151 times etcd's rate on the hot counter (39 times that with backing off), and 1.5 times on spread ones,
which misses the aim. The HTTP layer alone made over 33,000 a second on the same busy machine, so the rest of the 6 ms is in the shard,
the log and waiting for a processor. An attempt to profile it failed: starting the flight recorder on a saturated machine cut the rate
to a quarter, and the samples showed only code being compiled again. It needs a quiet machine.

## Closing the gap

The profile on a quiet machine showed the shard's thread as the limit. Rouse alone, spread, one run each of 4 to 8 s:

| change | a second |
|---|---|
| before | 11,642 |
| the leader on [a loop of its own](../overload/busy-leader.md) (`415ef62`, under a profiler) | 15,958 |
| fewer streams in making a script (`f257c59`) | 16,870 |
| the same with no naps, or with short ones and three HTTP threads: **lost** | 16,246; 16,979 |
| [zeros ahead of the log](../processor-time/small-coordinators.md), the coordinator's JVM options, and one parse for the API and the leader (`a93f591`) | 20,373 |
| three full comparisons at `f10a6fc` | 14,970; 17,107; 16,561 |

The last row is 1.64 to 1.77 times etcd, so the aim is **missed**. I suspected two later changes of costing the difference: the
collector's options, and taking a batch on the disk's thread. On a fresh machine, with both: 12,215 (its host was starved) and
19,266. Without the first: 18,501. Without the second: 20,130. Without either: 17,847 and 19,515. So neither shows, and the host
explains more. etcd stayed between 9,155 and 9,682 throughout.

The shared parse is a table of 251 recent texts. The benchmark cycles through 1,024 spread texts, so nearly every request is
still parsed once. The hot counter has one text, and gains a little more.

## On a faster disk

On a machine that syncs in 140 µs, etcd made 21,173 a second and Rouse 22,946, with a p99 of 12 ms against 6.4. No thread was over 54%
busy, so the limit was the length of the path. All runs here had 16 cores, beside 16 busy ones. They are spread, with 5 to 8 s measured
after 7 to 15. Meanwhile etcd made 15,894 to 20,144.

| change | a second | p50 ms | p99 ms |
|---|---|---|---|
| calls to a node's own leader are not encoded (`32c5d69`), and another thread packs the history (`6444bdf`) | 12,055 | 6.0 | 15 |
| and no naps in the sockets' threads: **lost** | 29,242 | 2.0 | 7.3 |
| or none in the shards' loops (`95aa521`) | 33,876; 34,901 | 1.7 | 5.1; 3.5 |
| less decoding and hashing (`a827bc1`) | 32,960; 36,371; 37,350; 39,979 | 1.5 to 1.6 | 3.2 to 7.8 |
| the same, in longer runs | 31,535; 33,969; 31,665; 34,308 | 1.6 to 1.7 | 7.0 to 8.7 |
| a follower syncs before it applies (`b3d157f`), in a longer run | 36,591 | 1.5 | 6.6 |
| and keys deflated in snapshots (`0fe8233`): **lost** | 36,017; 31,556; 31,521; 35,993 | 1.5 to 1.6 | 6.6 to 10 |

I cannot explain the first row, which was a single run. Runs differ by a tenth, so only the naps are proved. The follower's early sync
stayed because the median wait fell in two trials of it alone, from 1.60 to 1.46 ms and from 1.61 to 1.37.

These were options in throwaway builds, and showed nothing beyond the noise: full inlining (34,928), a table of 4,093 parsed texts
(35,357), proposing at once at 8 or 4 facts (34,908; 31,058), spinning for 100 µs before parking (37,112), and at most 512 MB of young
heap (36,625; 36,067).

- **What is left.** An entry has 7 facts, and takes about 0.9 ms from its proposal until the leader hears of its commit. That is ten
  hand-overs between threads, and one sync with a wait for the one before.
- **Wrong guess:** that writing the book of keys into each snapshot doubled the p99 of longer runs. Deflating it to 30% changed nothing.
- **The heap** may be the cause: the young generation grows to gigabytes of untouched memory. With `-Xms4g -XX:+AlwaysPreTouch` one run made
  36,972 with a p99 of 3.8 ms. Two more, with `-Xmx4g` too and the machine busier, made 1.37 and 1.70 times etcd's rate at 0.8 and 0.5 of its p99.
- **Committing outside MicroRaft's handler** was the first way to sync early. The handler takes up a change of members only after it has
  applied, so two tests of replacing members halted a node. The flush is now made from inside the first apply.
