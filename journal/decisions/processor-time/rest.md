# Buildings rest

**Problem.** The campus at rest used 1.22 cores of coordinators and 0.87 of gateways, and 1,000 small buildings elected no leader on coordinators of two cores. Each second, each building had
60 Raft ticks, 60 looks of its stand-ins, 40 Raft messages, 10 passes of steering, 20 ticks of its leader and one synced entry. Each cell had ten heartbeats and their answers.
The floor is one beat for each pair of nodes and one for each gateway.

| part | design | lost |
|---|---|---|
| Raft | Leader and follower agree to rest, under the tokens of their nodes' beats (`FailureDetector`). | *Only watching for the node's silence:* a node that is emptied between two beats never stands, so its followers would sleep for ever. *A hash of the resting groups in each beat:* it differs whenever any group stirs. |
| Time-outs | They grow by the lag of both nodes' loops, and a tick queues behind the messages. | A stand-in for each member sent 40 messages a second just when its loop was behind. It now speaks only to 0.3.0. |
| The leader's tick | The pause is half the time since the last event, from 50 ms to 10 s. A duty with work asks for better. | *An exact timer for each of sixteen duties:* one that is forgotten would never run, where now it runs late. So a building still ticks every 10 s, and logs its clock every minute. |
| The time in the log | Each second only while something is timed, and once when a member rejoins. | *Entries that thin out:* about fifteen for each lone event. |
| Sessions | The leader allows a rest of 1 s, 500 ms with a backup, and 5 s for the standby. Heartbeats fall on round times. | *One heartbeat for each connection:* a gateway has one session that serves, so it would be as many. A backup now takes over from a silent gateway up to 300 ms later. |

None of the losers was built, and the parts were not measured apart.

## Figures

`benchmarks/buildings`, with no gateways, and with the three coordinators sharing five cores of a busy machine:

| run | leaders after `apply` | at rest | leaders after a kill | at rest without it | rejoined |
|---|---|---|---|---|---|
| first | 27.0 s | 0.24 cores | 0.17 s | 0.16 cores | 7.9 s |
| profiled | 24.5 s | | 0.15 s | | |
| with smaller rings and merged loops | 24.1 s | 0.19 cores | 0.19 s | 0.15 cores | 7.5 s |

The campus at rest took 0.65 cores of coordinators and 0.43 of gateways on those five cores, under a profiler, and 0.53 and 0.35 with merged loops. **That misses 0.25 and 0.2.**
Raft and the disk were about a third of the coordinators' profile, so entries are still frequent. The likely source is the note of when each watched device was last heard, which could wait for a shared sync.

In the profile of the 1,000, MicroRaft's ring of a megabyte for each member took 6%, and the collector 11%. Members beyond a node's first 32 now have a tenth of that.

`benchmarks/failures kill power-cut --real --replicas 3 --seed 8101`, alternately at `057b81c8` and after the rest was built, before the loops were merged. The two failures ran side by side on one 32-core machine, which was a mistake: together they fill it.

| | 0.3.0 | with the rest |
|---|---|---|
| A leader is killed: the three shortest gaps in commits, ms | 544 to 557; 220 to 285; 297 to 367 | 252 to 302; 213 to 272; 1,159 to 3,473 |
| Its p99, ms | endless; 310; 1,123 | 812; 821; endless |
| All are killed: first commit, s | 11.5; 9.4; 10.4 | 10.2; 9.7; 8.5 |
| Changes of leader, where 14 are needed | 19; 23; 19 | 14; 14; 17 |
| Usual waits within the run's 18 s | once, at 17 s | never |
| Runs with one failed check, whose name the script did not print | one | two |

**So the targets of 200 ms, and of 6 and 9 s, were missed.** The take-over itself was not changed.

An archive of a coordinator's classes was built and not kept. An empty node served its API after 1.0 and 1.2 s with it, and 1.5 s without, but each build took 9 s longer.
In the first 10 s of a restart, the compilers take a third of the processor time, the warm-up 15% and loading classes 14%.

## What the entry each second had also done

- It timed the log. A leader now commits an entry before a sensor's vote counts, if it has committed none for 2 s.
- It showed a hung disk. A node now syncs its folder when it has written nothing for 3 s.
- It told a restarted member the time. Old entries from a live leader had passed for that.

**Wrong guess.** That a time-out may simply add the lag. One that began behind a replay of seconds outlasted it, and some buildings had leaders 3 s after the rest. It is now drawn again when the lag has halved. That was not measured at the peak.

## In detail

These details were noted while 0.4.0 was being built. The manual leaves them out.

### At rest

A group with nothing to do **rests**. Its leader's next heartbeat offers that, each follower agrees, and then no member has a timer or sends anything. Instead each node sends
each partner one small beat every 100 ms, for all the groups that they share. The members wake when a node's beats stop, or show that it has restarted or that one of its loops hangs.
A proposal is sent at once, and waits for no waking. A leader that was deposed in its sleep can commit nothing, so it can give no wrong answer.

A shard's leader goes through its duties every 50 ms while it has work. After its last event it does so ever more rarely, and in the end every 10 s. So an alarm that no event
causes, such as one for a filling disk, reaches the log up to 10 s late, unless somebody asks for the status. The leader logs the time each second only while something is being timed.
At rest it logs the turn of the clock, once a minute, and when its watched devices were heard, at most once a second. A node syncs its folder every 3 s to find out if its disk hangs. Its gateways' sessions rest too.
