# Failing over before a room changes again

**The problem.** In `failover-peak`, 3 to 12 firings a run were never served, and a gateway's fault cost up to 2.1 s.

## What the trace showed

`rouse sim`, 300 cells, seed 21, at `7586db9`, with each late firing set against its room's next change.

- Every unserved firing near a fault was in a room that changed again about 1 s later, or was the `settle` of such a `purge`.
- I expected them in the leader's buildings. **All 4 to 6 were in the struck gateway's cell.** The backup took over after
  750 ms, and its first commit came 400 to 600 ms later. It had heard no device, so it planned for three hops everywhere.
- A new leader announced itself, but gateways ignored a redirect that named its sender, and waited for their next tick.
- Other buildings were not slowed at all (305 against 326 ms). On real processes with spare cores they are not either, so
  the earlier finding most likely came of a starved machine. It did return on 16 cores, with the hardware 90 ms late.

## Choices

| Case | Options | Chosen |
|---|---|---|
| A killed coordinator | a shorter silence; the closed connection; a refused new one | The refusal (`Transport.isGone`). A connection also closes after 5 s of silence or a TLS error, which says nothing new of the process. A majority must see it, and no safety rests on it. Members poll on their tick, so no listener has to be kept. |
| A paused or isolated coordinator | a shorter silence | Nothing. A pause of 300 ms cannot be told from a collector's. |
| Split votes | random waits; turns | Turns, starting elsewhere for each group. With machines 4 ms apart, three of eight elections had come 300 ms late. |
| A silent gateway | heartbeats twice as often; calling both once one is missed | The call. It costs nothing until then, and the standby's answer shows that the silence is not the keeper's. A wrong switch costs only time. |
| The backup's ignorance | hops in the roster; opening every frame on standby; noting the mesh header | The header: no log entry and no cipher. It went in with the call, so the two were not measured apart. |
| A leader with a slow link | commit times in each group; echoes between nodes | Echoes. A long commit may be the followers' fault, and the shortest round trip to any peer cannot be. The node's echo to itself is taken off, so that a busy node does not pass its load on. |

## Every run since

24 s scored, no violations. Each cell is the last act in ms, and the firings that were hit and never served. The last act
counts any firing in the 4 s after the fault that waited over a second, whatever the reason.

| | commit | cells, seed | leader: kill | pause | isolate | gateway: kill | pause | isolate | others' p99, worst |
|---|---|---|---|---|---|---|---|---|---|
| sim | `320beb4` | 105, 22 | 825, 0 | 1,636, 0 | | 950, 0 | 903, 0 | | +7% |
| real | `fdaada8` | 105, 22 | 1,172, 0 | 1,673, 1 | | 730, 0 | 1,065, 0 | | +8% |
| sim | `fdaada8` | 300, 31 | 1,024, 0 | 1,591, 1 | 1,551, 3 | 848, 0 | 1,145, 0 | 1,275, 0 | +7% |
| sim | `63f4072` | 300, 32 | 1,067, 0 | 1,383, 0 | **2,096**, 1 | 808, 0 | 1,158, 0 | 1,161, 0 | 0% |
| real | `63f4072` | 150, 33 | 1,134, 0 | 1,657, 4 | 1,603, 2 | 797, 0 | 1,107, 0 | 1,039, 0 | **+18%** |
| sim | `75098f0` | 300, 34 | 1,136, 0 | 1,272, 1 | 1,549, 2 | 592, 0 | 859, 0 | 685, 0 | +9% |
| real | `75098f0` | 150, 35 | 1,305, 0 | 1,698, **8** | 1,565, 3 | 585, 0 | 1,024, 0 | 954, 0 | +5% |

In the second row one lock ended 5.2 s after the gateway's pause. It was a reader's in another cell, two bad hops out.
The real runs had 16 cores, and the last isolation ran its hardware 13 ms late. The backup's first act came 180 to 380 ms
after a kill and 490 to 740 ms after the others, with no joins and at most 49 wake calls a second, against 27 to 50 in the
same cells' busiest calm second.

Under a kill nothing is lost.

## The backlog after a silent fault

One run loses too few firings to judge a change by. So these are sums over many seeds of `failover-peak --cells 21 --seconds 10` in the
simulation, half paused and half isolated, counting the rows from 1 s before the fault to 3 s after.

I expected the sensors' repeated reports to jam the cell during the election. They do not: the data channel is a third full and the
wake channel idle. Both are full for the 300 ms after the roster. The rooms that were lost were mostly the **oldest**, asked
by the old leader, because the gateway took every new prepare to be equally young.

| Tried, on seeds from 100 | seeds | unserved | over 1 s | median last act, ms |
|---|---|---|---|---|
| Nothing | 36 | 7 | 86 | 1,366 |
| Sensors fall quiet after five reports | 36 | 9 | 83 | 1,288 |
| a. Offers follow their samples to the new leader | 36 | 5 | 80 | 1,249 |
| b. No release where the new prepare's floor ends the lock | 36 | 9 | 64 | 1,208 |
| a, b | 36 | 6 | 59 | 1,189 |
| a, b, and rooms are called while the leader is silent (`5586f0f`, reverted) | 36 | 6 | 63 | 1,230 |
| Nothing | 60 | 16 | 144 | 1,369 |
| a, b | 60 | 11 | 100 | 1,192 |
| a, b, and c. a prepare is as old as the part that it replaces | 60 | 4 | 107 | 1,191 |
| a, b, c, and a room as old as its report | 60 | 8 | 98 | 1,181 |

Calling early took 40 ms off the backlog's median wait and nothing off the worst cells, whose devices still hold the old locks.
A real run then showed a lock that the floor had not passed, since an unacknowledged commit held it down. So (d) the gateway asks the
new leader about such parts (`1bbc2eb`). Each row below is 150 seeds that I had not tuned on.

| seeds from | | unserved | runs with none | over 1 s | last act p50 / p90 / most, ms |
|---|---|---|---|---|---|
| 1,000 | nothing | 46 | 127 | 415 | 1,306 / 1,654 / 2,448 |
| | a, b, c (`015c1b6`) | 19 | 141 | 296 | 1,211 / 1,422 / 2,177 |
| | the same, and their commits repeated until acknowledged; not kept | 27 | 137 | 287 | 1,196 / 1,444 / 4,545 |
| | a, b, c, and an election after 300 ms; not kept | 9 | 146 | 170 | 1,036 / 1,282 / 4,490 |
| 2,000, at `1bbc2eb` | nothing | 105 | 108 | 525 | 1,369 / 2,098 / 4,441 |
| | a, b, c | 54 | 131 | 311 | 1,169 / 1,497 / 2,968 |
| | a, b, c, d | 49 | 131 | 266 | 1,180 / 1,475 / 2,763 |
| 1,000, at `1bbc2eb` | a, b, c, d | 60 | 129 | 321 | 1,163 / 1,554 / 2,194 |
| | the same without `RightOfWay` | 30 | 138 | 240 | 1,134 / 1,340 / 3,431 |

The radio changed between these rows. `RightOfWay` holds a busy cell's rooms back for the smoke rule, which here gains 37 ms and
doubles the firings that are lost. The shorter silence helps most, but would take a collector's pause of 300 ms for a fault.

| Real processes, 300 cells | with | pause: last act, unserved | isolate |
|---|---|---|---|
| seeds 71, 72 | a, b, c | **2,686**, 0 | **2,605**, 2 |
| 73, 74 | a, b, c | 1,492, 0 | **2,344**, 1 |
| 75, 76 | a, b, c, d | **4,143**, 5 | 1,825, 0 |

**What is left.** The 2 s target is still missed, and the last act of these real runs is later than in the earlier ones, which had half the
cells. I traced only seed 74: a purge missed its second, its hood stopped, and it was served when the hood ran again. In the simulation the other
late ones had missed every blind copy of a commit, and asked a second later. Adopting the old leader's votes would spare the
dampers' second round; it was not built, since a number serves one part.

## A planned restart

On separate machines the worst 5 s of a rolling restart had a p99 of 730 ms. I expected a cold JVM that takes its buildings back all at
once. With the fault `stop` on one machine, the first run (seed 60, `546fae5`) had 337 ms, and no second's p99 was above 445, for
handing over or taking back. So nothing was changed. [Three more runs](../../runs/earlier-deployments.md#a-rolling-restart) had 390 to 454 ms.

## A stage that waited for a poll

The changed timing made `ThenTest` fail on its seed. Over 60 seeds, two runs in three waited 1.4 s for a lost
acknowledgement, and the test had passed by luck. The gateway now asks again at once (`68baafc`); the test is unchanged.

## In detail

These details were noted while 0.4.0 was being built. The manual leaves them out.

### Sessions

| when | the gateway |
|---|---|
| always | ignores lower terms |
| the cell has work | sends the leader a heartbeat every 200 ms |
| the cell has had no vote or transaction for a second | **rests**: it sends one heartbeat a second, or two if the cell has a backup. The silences below then count from when that was due. |
| it is the backup, and the cell's own gateway is well | sends one every 5 s until it is called, or every 500 ms if the cell spans buildings |
| a leader calls, being new or having missed a heartbeat | answers at once. After 270 ms of silence the cell's keeper calls both gateways, and the cell passes to the backup if it alone answers for 90 ms, or at once if the connection has closed. |
| it has an actuator's `ok` while the transaction still needs another vote from this cell, or an acknowledgement that nothing waits for | keeps it for the next message, 100 ms at most |
| a commit has a start | turns it into its own time by the leader's stamps, and tells the device the stage's age afresh in each copy. The leader holds such a commit back until the session has had a round trip of under 400 ms, or ten slower ones. |
| it stands by | notes the hops of the devices that it overhears |
| the leader is silent for 500 ms | asks every member, each 100 ms at first and each 400 ms in the end |
| the leader is silent for 3 s | sends nothing on the radio for that shard |
| a batch is missing, or the term rises | asks for a new roster, and passes up again the samples that the log lacks, with their offers, and asks the outcome of each part that the floor has not passed |
| a batch comes for a roster that it lacks | says so. Only then, or after 3 s, does the leader send another, so a slow gateway or leader is not flooded with rosters. |
| the leader is short of processor time | says how many reports wait, and passes one on for each credit: the newest first, and last those that only `comfort` rules read, or none. An offer goes on alone within two seconds, which unlocks its device. A report goes without a credit once it is 20 s old and has waited 3 s, or with any other word of its device. Faults never wait, nor do devices that feed a `safety` rule or an alarm. |
| the leader or the gateway is short of processor time | sends one heartbeat a second, with all that no transaction waits for, and passes a device's repeat on only every 3 s. It allows the leader 3 s more of silence, and its backup takes over from silence up to a second later. |
| it is itself short of processor time: two turns of its loop in a row took 50 ms, with all the messages that waited | reports a level of **strain**, by which leaders start fewer rounds. The level rises by up to 14 a second while that lasts, up to 9, and falls by 2 a second. From 25 ms on, no try counts towards a device's silence. Under strain, each turn opens only two frames of a device that is awaited or in a `safety` rule, and one to four of the cell's others. The rest are as good as lost. |
| it is frozen for most of each moment, as by a quota, and a device has twice gone back to sleep between its calls | sends the outcome right after the next call |
| it keeps up, and yet has twice in a row learnt of a call's end 60 ms late or more | hands the radio each call together with copies of its devices' outcomes, enough to last until they are awake. So they arrive however long it is then frozen. |
| a new leader asks a device whose part its floor has ended | sends no release, and queues the prepare as if it were as old as that part |
