# Slow, lossy and half-connected machines

**The problem.** Clean deaths were handled, and little else. A leader that gateways could not reach went on leading, and its locks lasted
73 s. With 20% loss or a 700 ms round trip between coordinators there were constant elections. Starved leaders kept their buildings.
Every time-out was a constant that suited a quiet local network. The [figures](../docs/deployment.md#failures-at-the-peak) are in the manual.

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

The first take-over in a process is the dearest. I suspected the compiler's traps, and turned them off (`-XX:PerMethodTrapLimit=0`). That run
was worse, so they stay.

## Leaders by load

A shard's load is its bytes of log a second, which every node counts alike. Processor time would be truer, but differs between machines and
changes when the leader moves. A hand-over aborts what is undecided, so leaders move only after a minute in which that would have taken a fifth
off the busiest node. Only single hand-overs are tried, not exchanges.

## A power cut of all

Snapshots came after 8 MB of log, which at the peak is over a minute to replay with cold code. They now come at twice the snapshot's size,
and replay has a thread for each core. Service was back after about 11 s before, and 9 s after. The rest is processor time: on four cores
each node spends about 1.5 s of it starting, 2 s on 300 gateways' handshakes, 3 s replaying and 5 s compiling. Recovery needs four of five
nodes, so it waits for the slow machines. An archive of loaded classes, and handshakes that wait for a leader, were not tried.
