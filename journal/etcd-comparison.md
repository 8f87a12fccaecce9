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
| the leader on [a loop of its own](busy-leader.md) (`415ef62`, under a profiler) | 15,958 |
| fewer streams in making a script (`f257c59`) | 16,870 |
| the same with no naps, or with short ones and three HTTP threads: **lost** | 16,246; 16,979 |
| [zeros ahead of the log](small-coordinators.md), the coordinator's JVM options, and one parse for the API and the leader (`a93f591`) | 20,373 |
| three full comparisons at `f10a6fc` | 14,970; 17,107; 16,561 |

The last row is 1.64 to 1.77 times etcd, so the aim is **missed**. I suspected two later changes of costing the difference: the
collector's options, and taking a batch on the disk's thread. On a fresh machine, with both: 12,215 (its host was starved) and
19,266. Without the first: 18,501. Without the second: 20,130. Without either: 17,847 and 19,515. So neither shows, and the host
explains more. etcd stayed between 9,155 and 9,682 throughout.

The shared parse is a table of 251 recent texts. The benchmark cycles through 1,024 spread texts, so nearly every request is
still parsed once. The hot counter has one text, and gains a little more.
