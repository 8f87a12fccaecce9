# The node's time: all but the leader's thread

**The problem.** What is not the leader's own work was 60% of the coordinators' time at the campus's peak. The targets were half of 0.4.1's cores,
20,000 firings a second on 10 cores, 8,000 in one building, and three times etcd's rate for 256 clients. **All were missed.**

Unless a line says otherwise, figures are single runs of [ideal cells](../../../docs/reference/benchmarks.md#capacity) on five cores of a virtual Xeon machine with a load of 80 to 280.
Whole runs differed by a fifth there. So options were compared **by node**: 15 like buildings, each coordinator with another option, in milliseconds of processor time a second.
"EPYC" is a virtual machine of 32 cores that ran nothing else.

## Where the time goes

The campus, 40 s into the load and before these changes, by async-profiler with the kernel's frames: 1,440 µs a firing on three nodes. The floors are estimates from a skeleton with real sockets and syncs,
and from a replay of the codecs alone.

| | % | µs | floor, µs |
|---|---|---|---|
| The leaders | 39 | 570 | 65 |
| Sockets: sending 8.3 (half of it the kernel), reading 5.6; TLS is a third | 14 | 200 | 183, with the next two |
| Raft, the mesh, the loops and their wakes, and parsing the gateways' batches | 12 | 170 | |
| The log's disk | 4.5 | 65 | |
| Applying the log on three nodes, 9.8, and parsing it on two, 3.4 | 13 | 190 | 68 |
| The compilers | 7 | 105 | 0 |
| The collector | 7 | 100 | |
| Snapshots, history and trends | 3 | 40 | |

Outside the kernel, TLS and the collector, no method of the node has over 1.1%. A node makes 3,400 sends, 3,200 reads and 285 syncs a second. Only 1,120 of the sends go to
other coordinators, which is the least for a beat of 4 ms: an append and an answer for each. With the leaders free of charge the campus would still cost 0.6 of what it does, so no
tuning of the node reaches 0.5. That takes fewer messages to gateways, and a log that names things by number.

## Kept

| change | why | gain by itself |
|---|---|---|
| **A busy loop keeps its thread** | After each turn a saturated leader went to the back of the queue, and so to another core. No thread was over 31% busy while the leader was the limit. | One building of 450 cells at 2,400 a second: p50 187 to 65 ms, p99 681 to 320. Saturated it was no better: 2,870 against 2,470 to 2,620. |
| **Lanes**: a thread for each further 400 connections | A firing costs the sockets 125 µs, which one thread had to carry. | Not measured alone, since the leader gives out first. With 1,500 cells on EPYC, lanes took 1.1 of 9.3 cores at 7,800 a second. The campus has none. |
| **A client's lines are parsed once** | The table through which the API hands them over had 251 places for 256 clients, and its key had the owner. | Parsing on the leader's thread: 3.2 to 0.8% of the cluster's time, or an eighth of that thread. |
| **An entry goes once it has 32 hurried facts** | The leader worked through every waiting client before the log saw any. | Entries of 35 facts, 2.5 at a time. Its rate was measured only with the rest, below. |
| **Decisions are cut from their entry's bytes** | Each replica encoded what it had just parsed, twice for a key. | By the profiles, 1.1% of the campus, and 3 to 4% for clients. |
| HTTP gets half the cores, up to 8 | It had a quarter. | None on 32 cores. Not measured on fewer. |

A lane is a reactor of one thread. Making the sockets several turn-takers of the one reactor would need a blocked thread for each anyway, since Netty cannot nest its selectors.

## Tried and left

| lever | result |
|---|---|
| Java's usual inlining | The reactor 696 against 722 after 100 s, and the compiler 54 against 29. In `shard-bench` a warm leader took 230 µs against 255, and the first two laps 952 and 548 against 688 and 348. |
| Limits of 100, 2,500 and 15 | 226 µs warm, and 857 and 437 cold. A new leader at the peak is cold, so the launcher keeps its limits. No restart or overload was timed, since no option changed. |
| Only the depth of inlining, 15; more prefetching; non-temporal prefetching | Nothing. |
| A trap limit of 1 | The reactor about 8% less. Each hot method would still be thrown away once, at the first overload. |
| Promotion at the first collection | The collector 24 against 36, or 1.3% of a node. It promotes 8 MB a second against 5, which later marking would take half back. |
| Naps of 2 ms | 848 against 875 by node. On all three, 2.62 cores against 2.70, and a median 2.7 ms longer. |
| One append a beat for the node | Not built. The appends already share a packet, a TLS record and a sync, and each group would still take its steps. The profile bounds the gain at 2%, for a second format beside 0.4.1's. |
| Parsing by a text's shape | Not built. A parse is a quarter lexer, a quarter parser, and half reading and checking, which depends on the literals: a range must not be empty, and a string picks the bag of `health`. A table of shapes would have to know each such piece of the language again, to save time on threads that are not the limit. |
| No handler for web sockets in the HTTP pipeline | **Wrong.** It looked unused, and is what cuts off a client that pipelines without reading. `PipeliningTest` caught it. |

## Clients

Three rounds on EPYC at `2280a8c23`, with 256 clients, and no two texts alike, gave 10,832 to 12,382 a second against 9,656 to 11,412 for 0.4.1. That is 8 to 15% more in each round, and 1.4 to 1.9 times etcd.
The host withheld much of the time. A calmer run, before the busy loop and the early entry, gave 15,463 against etcd's 9,954.

The leader's thread takes 42 to 55 µs a transaction on the Xeon, and three times etcd leaves it about 33. Of that, binding is a quarter, the decision and its fact a quarter, and making a script of the lines an eighth.

**Wrong guess:** that the leader stood idle for a third of the time, while the log and the clients had the crowd. The overlap was to give that third, and all changes together gave an eighth.

## Rates

The campus in 15 buildings, from 40 to 60 s into the load, one run each: 0.4.1 took 2.83 cores, with a p50 of 53.2 ms and a p99 of 109. With these changes and the leader's first ones
(`ee43e8eb4`) it took **2.70**, with 51.8 and 95. Resident memory was 1.6 to 1.9 GB a node in both. One coordinator of 0.4.1 beside two new ones also served it all.

On EPYC, with ten cores for the three coordinators, before the leader's own changes and the busy loop. The two runs shared the machine, and filled it.

| site | offered a second | committed | p99, ms | cores |
|---|---|---|---|---|
| 15 buildings, 1,500 cells | 8,058 | 7,782 | 715 | 9.3, of which the collector 1.2 |
| | 12,039 | 9,118 | endless | 9.7 |
| One building, 900 cells | 3,622 | 2,517 | endless | 2.6 |

One thread does not carry 6,000 a second, and shards within a building were not built. [The sizing guide](../../../docs/guide/deployment.md#how-large) says when to make wings.
