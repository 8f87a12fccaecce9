# Run to completion

**The problem.** At the campus's peak three coordinators of 0.3.0 used 6 to 6.8 cores, where a skeleton with real sockets, encryption, replication and syncs needs 0.57. A firing cost 35 wake-ups.
Each message passed from a socket's thread to a shard's and back, and the leader's code ran cold: 810 µs a firing, against 110 to 160 in `rouse shard-bench`. The goal was 2.0 cores, and 60 µs of the leader's thread.
**Both were missed.**

## The design

| option | why, or why not |
|---|---|
| One thread for a node, on Netty's `ManualIoEventLoop` | A trial halved the time at 150 cells, and fell behind at 300 on cold code. One long task, such as installing a site, would also silence the node and start elections. |
| A ticking thread for the sockets, and loops that tick too | Not built. It is three wake-ups a tick in place of one, and every message still changes cores. |
| **Loops and sockets take turns on a pool** (`Reactor`) | Chosen. It is the first while one thread keeps up, and 0.3.0's when it does not. |

- Netty binds an event loop to a thread for good, so `Sockets` is an event loop of our own round Netty's `IoHandler`. It belongs to whichever thread has its turn.
- A thread calls another when work has waited 2 ms, or 0.1 ms while a client waits. A watchdog does that for a thread in a long task. One spare thread serves only the sockets and the heartbeats.
- The groups still have an entry and an append each. They share a beat, so their appends leave in one write and one TLS record, and 0.3.0 can read them. A busy node's sync waits for one nap, so that its own entries and the others' share it.
- `Append.hurried` tells followers that a client or a `safety` rule waits. A flag on the loop would have needed no field, but groups that share a loop would have kept each other hurried for ever.
- Gateways and simulated devices have a reactor of one thread for each loop. Their UDP sockets moved to Netty for that.

## Runs on a shared machine

`campus-peak --cells 100 --seconds 20 --seed 7`, on six cores of a machine with a load of 20 to 110. Each is one run, so only the counts are firm.

| build | coordinators, cores | wake-ups a firing | gateways, cores | wake-ups a firing |
|---|---|---|---|---|
| 0.3.0, profiled | 2.93 | | 1.34 | |
| Before the reactor; gateways with the serial collector | 2.65 | 27.7 | 1.51 | 4.8 |
| The reactor, profiled | 2.15 | 10.2 | 1.35 | 1.2 |
| And a beat of 8 ms, resting buildings and the gateways' parallel collector, with allocation profiled | 2.02 | 11.8 | 1.28 | 2.7 |

So the longer beat's gain by itself was not shown here. An earlier trial gave 17% for 12 ms without the reactor, and 8% for 8 ms and spaced syncs with one thread.

## The whole campus

`campus-peak --seconds 20 --seed 7101`, alternately, on a 32-core virtual machine that ran nothing else. Its host was busy: "stolen" is the seconds waited for it. The first build of the reactor had a beat of 4 ms.

| build | stolen | coordinators | gateways | served | p50 / p99 ms |
|---|---|---|---|---|---|
| 0.3.0 | 8 | 6.04 | 4.40 | all | 71 / 255 |
| First build | 517 | 4.02 | 4.14 | all but 2 | 165 / 713 |
| 0.3.0 | 632 | 5.56 | 4.26 | 97.7% | 368 / endless |
| First build, with naps of 1.2 ms, and 1 ms at gateways | 575 | 5.25 | 4.27 | 86.8% | 484 / endless |
| 0.3.0 | 476 | 6.69 | 4.84 | all | 83 / 274 |
| First build, with no wait before syncs, and naps of 0.2 ms at gateways | 354 | 5.20 | 4.00 | 80.4% | 1,496 / endless |

**A wrong guess spoilt those runs.** To measure what ships, the benchmark's gateways had been given the launcher's serial collector, with 24 MB for the young. A process of 150 gateways then stood still for 20 to 29% of its time.
The launcher now lets the parallel collector size the heap, and `JavaCommandTest` keeps the two lists of options the same.

**With that mended, and a calm host,** [three alternate runs](../../runs/earlier-benchmarks.md#processor-time-at-the-peak) gave 3.8 cores against 5.7 to 6.4, and 4.0 to 4.1 against 4.3 to 4.7 for the gateways.
The median rose by 5 to 6 ms, the p99 by 3 to 7 ms and the charge by 6 to 8%, although the p99 was not to rise. Resting buildings, credits and the breaker were in that build too, so the runs do not say whose share that is.

- The disk's thread took 0.42 cores, against 0.42 to 0.48. So the longer beat and the wait before a sync gained little or nothing. A guess: a reactor that is nearly always working seldom naps, and so does not count as rushed. Syncs were not counted.
- The simulated hardware's timers were later, 2.3 ms against 1.1 at p99, and its processes no cheaper. They share the new loop, whose pacing is the first suspect for the charge.

## The leader's thread

`rouse shard-bench` at 150 cells in one building, each on one core of the shared machine at the same time. These are the medians of the last eight laps.

| options | leader, µs a commit | whole run, processor seconds |
|---|---|---|
| The launcher's | 179 | 52 |
| The parallel collector | 138 | 44 |
| That, with a young generation of 24 MB, which the cache would hold | 206 | 54 |
| Inlining limits of 120, 1,200 and 9 | 195 | 64 |
| Java's usual inlining | 215, and still compiling | 83 |

The parallel collector has no write barrier to speak of, but a full collection stops a node for as long as its heap is large, which could start elections. That pause was not measured, and G1 stays.

## What is left

The profile is flat. With the reactor it has the leader at 28%, the sockets at 16%, the compilers at 17%, applying the log at 15% and the disk at 10%. Within the leader no method has over 3% to itself; streams are 7%, and
look-ups by name about 10%. Five streams became loops, which no run could show. A firing still allocates 250 kB, of which parsing the log is 11% and the sockets 13%.
A factor of two needs a leader that works on numbered devices and mutable records, with no messages to itself. That was not built. [Later work](coordinator-time.md) found that the path waits for memory, and dropped the longer beat.
