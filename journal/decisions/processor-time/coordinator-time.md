# Where the coordinators' time goes

**The problem.** After [the reactor](run-to-completion.md), three coordinators took 3.8 cores at the peak and 0.53 at rest. The targets were 2.0 and 0.25, the peak on one core each, and 6,000 firings
a second in one building. **All were missed.** The work below gave about as much as the audit, the trends and a compiler option added meanwhile.

## The budget

Two runs of one build on a shared machine differed by up to 40%. So three real coordinators of 15 buildings were given the whole peak by 300 ideal cells over TLS, and **each node ran another build or option**.
Two like nodes then differ by under 3%. These are milliseconds of processor time a second, for one node of about 1,130, 20 s into the load.

| cause | ms |
|---|---|
| The leaders: binding 67, hearing 60, matching 52, rounds 52, own state 27, encoding 53, ticks 22, the rest 38 | 370 |
| Sockets: the kernel 106, Netty 60, TLS 35 | 200 |
| Applying the log 107, and parsing it 33 | 140 |
| The compilers, which take 20 a minute later | 130 |
| The log's thread | 105 |
| Raft and the loops | 125 |
| The collector 70, history and snapshots 25 | 95 |

In `rouse run` the test bench's recorder adds about 3% to that.

**The path waits for memory.** A read that misses the cache takes 160 to 190 ns on this machine. The leader's profile is some 300 first touches of a device's or a rule's objects, and none has over 3%.

## What each change gave

| change | gain | kept |
|---|---|---|
| A rush is judged by messages. A reactor that always worked never napped, so it had never gathered its syncs or used the longer beat. | With the longer beat, the log's thread 100 to 68 ms, and 2,900 to 900 wakes | yes |
| Followers apply a stream at their tick | 2 to 4% of the reactor | yes |
| Tuples share common values, a rule's past is put together only when read, and fewer streams | 5 to 8% of the reactor | yes |
| Recent decisions and the history's blocks are kept encoded | The collector 42 to 26 ms, the background 23 to 16 | yes |
| A beat of 8 ms in a rush, and 3 ms before another thread is called | See below | no; `3ff64d40` has it |
| Naps of 2 ms; of 16 ms | 6%; about 10%, and 38 ms more for a commit | no |
| The reactor pinned to a core | 6% of it | no |
| The parallel collector | 11% | no: full collections would start elections |
| No concurrent refinement of cards | 2% | no: the option went in Java 20 |
| Deeper inlining; shallower; lower thresholds; no loop optimisation; forced inlining of protobuf; further prefetching | under 4% each, or lost to the compiler | no |
| A young generation of 3 MB | 32% worse in `shard-bench` | no |
| `O_DIRECT` with `O_DSYNC` | 110 µs a sync against 131, and no quicker | no |

The options that stop deoptimisation, which are there for overload, cost a calm node about 7%.

## The longer beat lost

With ideal cells it saved 15% for 1 to 2 ms. These are `campus-peak --seconds 12 --seed 15101` on an idle 32-core machine, where all firings were served. The first two rows alternated, and the others are from a later build.

| build | coordinators, cores | p50, ms | p99, ms | µC a firing |
|---|---|---|---|---|
| 0.3.0 | 6.29, 7.11, 6.74 | 70, 78, 71 | 246, 248, 242 | 1,028, 1,105, 1,042 |
| 8 ms | 2.99, 3.71, 3.51 | 74, 80, 78 | 241, 244, 241 | 1,051, 1,121, 1,119 |
| 8 ms, with the audit and the compiler's new options | 3.58 | 79 | 238 | 1,176 |
| **4 ms**, and 2 ms before another thread, as kept | 3.65 | 75 | 241 | 1,061 |

So a few milliseconds in the log show in the median and in the charge, since devices stay awake for them. The p99 is no longer above that of 0.3.0, which the radio's changes may explain.

## At rest

A wake costs an idle node about 130 µs, and most were its own timers'. They now fall on the same round times, and the watchdog looks more rarely. A reading that sets nothing off leaves its cell at rest,
and the notes of when devices were heard share an entry a second. Under a profiler that took 0.74 cores to 0.55 and halved the wakes; the parts were not measured apart. On the idle machine it was **0.39**.
Those builds also had the `FailureDetector` look keenly only after a second of work. That delayed an election by up to 40 ms and was taken back, which adds up to 80 wakes a second to each node, not measured.
Over a third of what is left is sockets, mostly for 600 heartbeats a second, on which a backup gateway's take-over rests.

## The other targets

Each is one run with the 8 ms beat, on the idle machine.

- **One core for each coordinator** does not carry the peak: 31,077 commits and 5,926 aborts, and the run was stopped before its report.
- **900 cells in one building:** 58% served, with no violation.
- **`shard-bench` at 150 cells,** three runs: 204 to 249 µs a commit in the later laps, against 158 to 194 for 0.3.0. The changes here took 195 to 178 at 100 cells, so other work has added more than that.
- **Spread counters:** 13,341 a second, which is 1.39 times etcd.

## Wrong guesses

- That the code runs cold, so that batches would halve the time. Batches of twenty firings hardly moved the leader's share.
- That one entry for the node, or no messages from a home to itself, would be large gains. The profile bounds them at about 5% and 3%, and neither was built.
- That allocation is the cost. A young generation that fits the cache gained nothing.

What could halve it is a state that lies flat: a device's or a rule's fields side by side, found by number, and not in some twenty small objects and maps by name.

## Before this work

Three alternate runs of `benchmarks/scenario campus-peak --seconds 12 --seed 7102`, with the shared reactor and resting buildings.

| build | three coordinators, cores | all gateways, cores | p50, ms | p99, ms | µC a firing |
|---|---|---|---|---|---|
| 0.3.0 | 6.42, 6.23, 5.70 | 4.70, 4.58, 4.34 | 72, 72, 71 | 256, 253, 255 | 1,069, 1,063, 1,054 |
| `6f41b36b` | 3.78, 3.77, 3.81 | 4.00, 3.98, 4.13 | 77, 77, 77 | 259, 259, 262 | 1,129, 1,130, 1,135 |

A firing costs the coordinators 1.9 ms, 5.7 wake-ups and 263 kB of allocation.
