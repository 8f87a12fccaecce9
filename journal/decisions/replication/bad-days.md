# Slow, lossy and half-connected machines

**The problem.** Clean deaths were handled, and little else. A leader that gateways could not reach went on leading, and its locks lasted
73 s. With 20% loss or a 700 ms round trip between coordinators there were constant elections. Starved leaders kept their buildings.
Every time-out was a constant that suited a quiet local network. The [figures](../../runs/earlier-deployments.md#failures-at-the-peak) are in the manual.

## Cut links

| option | |
|---|---|
| The leader hands over when it hears no gateway | Not built. It fails when one gateway alone is cut, or two are cut from different members. |
| Followers pass sessions on, as they did for messages between shards | Not built. A gateway that seeks its leader sends to all members, so the leader would get each batch several times. Raft's own links would still be cut. |
| **One relay layer under every protocol** | Chosen. Sessions, Raft and shards are unchanged, and the shards' own relay was removed. |

The same layer answers the partition in which only a restarted node reaches both halves. That node cannot vote until it has rejoined, and
no change to the quorums looked safe. But it can carry messages, on which no safety rests.

The price is 26 bytes and two copies for each message, and a beat every 50 ms between coordinators. Gateways send no more packets than before.

## Time-outs

A longer constant slows every failover, and a shorter one takes a lost packet for a death. So the waits add what is measured. The hard
part is which stalls to believe. A node's own long stall should not buy it patience, since replacing it is the cure. A stall that most links
have twice should, since no other leader would do better. With that rule no leader changed at 20% loss.

A lost leader is noticed by its whole node's silence, after 300 ms. I wanted 200, but one packet that TCP sends again takes that long.
At first one tick judged the silence, another acted on it, and a further 60 ms let the other members agree. A paused leader's heirs began
490 to 530 ms after the fault. Now the moment is worked out ahead and small stalls do not move it, so all miss the node together: 290 to 430 ms.

Two faults of the measuring itself came out later. A node that had been paused answered old beats, and members that had just started took
35 s for the round trip and waited as long to elect. And at 20% loss with the old time-out, a leader resigned in at least 3 of 40 simulated minutes, because its
followers' answers stalled together. Nobody gains by that, so on such a network it now waits 5 s longer.

## Loss

A steady leader was not enough. At 20% loss, on separate machines with a 1,500-byte MTU:

| TCP's least time-out | served | within 1 s | median wait |
|---|---|---|---|
| 200 ms, Linux's default | about 83% | 7 to 20% | 1.6 to 2.5 s |
| 5 ms, by `sysctl` | all | 92 to 97% | 140 to 170 ms |
| 5 ms, by a socket option (chosen) | all | 93 to 97% | 140 to 175 ms |

Java's sockets cannot set that option, so Linux nodes now use Netty's. A protocol of our own over UDP would work on older kernels too, but
needs its own cipher and a second port. It was not built. `wire_loss` plays the 200 ms of an older kernel.

## Starved nodes

Four wrong guesses, each of which the simulation passed and separate machines did not.

1. **That late tasks on a thread that is not full mean starvation.** After a take-over the compiler, the collector and the sockets crowd
   the heir's threads. It handed over, the next did the same, and a pause and a kill led to over a hundred changes of leader in 20 s
   (`8049f0e`). Now a process that has 40% of its cores is busy, not starved, and half of the others must be fit.
2. **That a starved node can say so.** Its heartbeat, and the acknowledgements that a hand-over waits for, queued behind its backlog, and
   it took 10 s to go. Heartbeats now have an idle thread, and the heir is invited as soon as it has been sent the log (`7195bc5`).
3. **That a long round trip means a far node.** When all were starved, each in turn looked far, and leaderships went round in waves.
4. **That turns spread a lost node's buildings.** They were a few milliseconds apart, so whichever node first noticed the silence took
   them all. The slowest machine once got three, with the campus's counter, and a third of all firings were late for 8 s. Turns are now
   60 ms apart, and a node that is busier than most goes last. That spread the buildings, but the slowest machine still got the counter, and that
   run was no better. Passing an inherited building on as soon as its heir falls behind is the next thing to try.

5. **That 10 ms of waiting for 0.7 s is starvation.** On a shared machine it is weather. One building went round four nodes in 3 s, three of
   them rested for a minute, and one node led everything. That is the likeliest cause of four elections in a calm peak, whose logs were gone: a node's four buildings
   left it and did not return. A slight shortage must now last 5 s.

The first take-over in a process is the dearest. I suspected the compiler's traps, and turned them off (`-XX:PerMethodTrapLimit=0`). That run
was worse, so they stay.

It was not the traps. A restarted node loaded 750 classes in the first 1.5 s of leading, with its thread in the interpreter. That made a planned
return dearer than the kill before it. So a process now begins by running two made-up shards.

| the first building goes back to a restarted node | p99 of all firings in the worst 2 s | unserved |
|---|---|---|
| cold | 2,288 ms | 55 |
| after 770 made-up firings | 1,168 ms | 0 |
| after 1,500 (chosen) | 440 ms | 0 |

Each is one run, and the first was on other machines. An archive of loaded classes would need a training run at each site, and compiles nothing. It was not built.

## A counter across a slow network

At a 100 ms round trip only 78% of firings acted within a second. An entrance's rule runs where the campus's counter is, and also counts in its
own building. It held that building's counter for three round trips: the promise's commit, the decision's, and a trip each way. Branches of
one home can share that time, but a local door's firing nearly always came between two of them. So a building could serve three entrances a second, and had five.

| option | |
|---|---|
| Hand the decision to the counter's shard | Three round trips in all, but a new commit protocol. Not built. |
| Put all leaders on one node | Trips between shards cost nothing, but one node does all the work. Not built. |
| Additions that commute | The record names the very tuple that each commit takes. Not built. |
| **Convoys**, and two requests in one trip | Chosen. Nothing new is logged, and the home still decides. |

| 300 cells on separate machines | within 1 s | p99 |
|---|---|---|
| Convoys, and two trips in place of four | 87 to 92%, and level | 1.9 to 4.5 s |
| A door's next firing need not wait for the last one's decision, nor for a further convoy | 94.1% | 1,232 ms |
| A convoy stays open for half a commit, not two | 98.4% | 1,071 ms |

In the simulation (63 cells) a convoy that stayed open for 0, 50, 100 and 200 ms gave 99.65, 99.70, 99.71 and 99.23%. What is left on real
machines is the six round trips that an entrance still needs, and a quarter of those firings miss the second. My first version woke everybody who
waited for a holder that had been told to give way. That included the older transaction that had told it, which then gave up its place, and opposed
transactions never ended. An existing test caught it.

## A 700 ms round trip

Locks of 31 to 49 s looked like a fault of the radio, and were one of the shard. A lamp had locked its next number at a call. The shard releases such a
number only if no part has it, and a rule whose rounds each lasted a round trip had it reserved at every moment. A reserved number that the
device has taken is now spent and released when its round ends.

The next run broke another promise. Two samples arrived in one batch, and the first ended a match that the second began again. The firing under way only
bound again and went on, so one match had no record. It is now aborted.

**Still open.** In the simulation, a room whose reading changes every second never commits at this distance, and its devices can waste more than a
quarter of a day's allowance (5 of 11,200 devices in 60 s). The ration reckons about 3,500 µC for a failed attempt, which costs 8,000 when its release
waits 700 ms for the log. Nothing paces the sensor's offers either.

## Slow disks

A cap on a disk's operations is harsher than a slow sync, since history and snapshots then take about half of them from the log. At 20 operations a second
requests had a p99 of 5.4 s and commits fell to a third. At 40 the p99 was 1.4 to 2.1 s. Holding those writes back would need a bound on
what waits, and they share a lane with the directory. Overlapping syncs would let a crash leave a hole in the log. Neither was built.

## Leaders by load

A shard's load is its bytes of log a second, which every node counts alike. Processor time would be truer, but differs between machines and
changes when the leader moves. A hand-over aborts what is undecided, so leaders move only after a minute in which that would have taken a fifth
off the busiest node. Only single hand-overs are tried, not exchanges.

## A power cut of all

Snapshots came after 8 MB of log, which at the peak is over a minute to replay with cold code. They now come at twice the snapshot's size,
and replay has a thread for each core. Service was back after about 11 s before, and 9 s after. The rest is processor time: on four cores
each node spends about 1.5 s of it starting, 2 s on 300 gateways' handshakes, 3 s replaying and 5 s compiling. Recovery needs four of five
nodes, so it waits for the slow machines. An archive of loaded classes, and handshakes that wait for a leader, were not tried.

A later profile, on other machines, had the same shape. In the 10 s before service, a node's compilers took 10 s of processor time, the snapshots and
the replay 7 s, handshakes 3 s, its sockets 4 s, and the tunnels most of the rest. No one change gets that to 5 s.

## In detail

These details were noted while 0.4.0 was being built. The manual leaves them out.

### Time-outs

Partners hear from each other every 50 ms, and each measures two things about every link. The **round trip** is the time there and
back. The **jitter** is three times the longest stall of the last 20 s, and at most 5 s. A stall of over 300 ms counts only if it has
happened twice on most links, because only then would another leader be no better off. Each member also times its own **syncs**.

| | on a good network | plus |
|---|---|---|
| an election, when the leader's machine refuses connections, as after a crash | at once | |
| an election, when nothing at all comes from the leader's node | 300 ms | jitter beyond 100 ms |
| an election, when only that group's leader is silent | 400 to 500 ms | jitter |
| a candidate waits for votes | 200 to 300 ms | a round trip, two syncs and jitter |
| a leader without a majority steps down after | 600 ms | the same, and 5 s if the jitter is over 400 ms |
| a member whose loop is held up by one long task keeps its place for | 5 s, while another thread tells the others that it is alive | |
| a shard's leader whose own thread runs nothing hands over, and logs an error, after | 5 s | |

Each of these waits also grows by how long the two nodes' tasks are waiting for their loops, once that is 100 ms or more.

Members stand for election in turns, and only when a majority has lost the leader too. One that was asked before it noticed the loss answers again when it does. A node goes last if it is slow, or uses a fifth
more of its processors than most others do. While most nodes are short of processor time, the
jitter is taken to be 5 s: an election would only add work. All of this uses the monotonic clock, and no commit's safety rests on it.

On Linux 6.15 or later, nodes have TCP send a lost packet again after 5 ms (20 ms on a kernel with slow ticks). Older kernels wait
200 ms, which matters on a lossy network.

Until its group rests, a leader sends a heartbeat every 100 ms when it has nothing else to send, and a follower learns of a commit from the next message. Large
entries and snapshots travel in pieces of 256 KB. On a busy node a sync waits about a millisecond for other groups' entries, unless a client or a `safety` rule waits for it.

### Slow nodes

A node gives away all that it leads when it is slow and at least half of the others are not. It logs a warning if it is starved.

| slow means | it leads again |
|---|---|
| **Far:** for 1.5 s its shortest round trip is over 15 ms, and three times the others'. | 10 to 13 s after that ends |
| **Starved:** the tasks on one of its threads mostly wait over 25 ms for 0.7 s, or over 10 ms for 5 s, although that thread runs under 60% of the time and the process uses under 40% of its cores. | about 70 s after that ends; each relapse doubles the rest, up to 16 minutes. If most nodes are resting, after about 15 s. |

No node hands over within 5 s of most being short of processor time. One that starves while it leads nothing counts as slow only until 5 s afterwards.

A follower may look fit only because it has little to do. So for the first 3 s of a leader's starvation, only one whose tasks wait 2 ms or less counts. And a node that has handed over in the last five minutes does not count on another that was starved
within 15 s of a take-over in that time, unless its own tasks now wait four times as long. When no node can keep up, the buildings then stay where they are.
What happens in a process's first 30 s does not count, and a node that has since led for 15 s without starving is counted on again.

A node that is behind while it has its processors is only busy, and keeps its leaderships. Placing leaders by load
relieves it.
