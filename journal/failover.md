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

**What is left.** After a silent fault, 400 ms of silence and then the backlog, behind 300 dampers that must be released
and asked again, still outlast a few rooms' one second. Under a kill nothing is lost.

## A stage that waited for a poll

The changed timing made `ThenTest` fail on its seed. Over 60 seeds, two runs in three waited 1.4 s for a lost
acknowledgement, and the test had passed by luck. The gateway now asks again at once (`68baafc`); the test is unchanged.
