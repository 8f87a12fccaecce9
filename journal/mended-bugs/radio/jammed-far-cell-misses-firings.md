# A jammed cell six hops deep missed firings with no fault

**Found by.** The check of the fix for [collisions-collapse-a-cell](../../open-bugs/collisions-collapse-a-cell.md).

**How it showed.** `JammedCellTest` passed by the luck of its seed until [radio protocol 3](../security/stolen-sensor-moves-its-cell.md) made frames longer, by a tag for each device.
The bug was older. These are seeds 1 to 12 of its recipe, with about 150 firings each:

| radio of | runs that left firings unserved | firings unserved | median wait |
|---|---|---|---|
| c15a6e43, before protocol 3 | 8 | 40 | 2.1 s |
| b976a468, which brought it | 12 | 208 | 3.4 s |
| 24821e2e | 12 | 195 | 3.7 s |
| with the fix | 0 | 0 | 0.8 s |

**Cause.** A frame takes 16 to 35 ms over six hops, and any other that is under way then most likely destroys both. The gateway called again every 16 ms, each call drew the same votes again,
and its own frames went out back to back on top of them. It took the collisions for a poor path, and so sent each outcome up to 19 times. In one trace about one answer in five arrived, and the channel stayed full for 90 s.

**Fix.** `Reservations`. Where frames collide and most airtime goes to paths of four hops or more, each frame and each answer has the channel to itself. Calls name their devices, votes go in one copy, outcomes in about five,
and a lone acknowledgement in two. The tags of protocol 3 stay.

**Tried.**

| | result |
|---|---|
| Reservations alone, with the old turns and copies | Worse: 184 firings unserved in 9 runs of one cell. Copies of outcomes took the time that votes needed. |
| Slots of 1.25 or 0.95 crossings, and not 1.1 | More aborts with either. |
| Fewer copies still, or devices that ask sooner | More aborts: a lock that is left behind costs more than the copy. |
| Reservations in any cell that has lately been jammed, three hops deep too | Mixed. A burst of 26 rooms lost no firing, but the median wait of rooms beside a wide rule about doubled. Not kept. |
| Reservations for a crowd | It committed no more often. Not kept. |

**Cost.** In such a cell a lone firing's devices are called one or two at a time. A device four hops out or more sends each lone acknowledgement twice, on any radio.

**Still so.** The cell is near its limit: in 5 of 15 runs some firing waited over 10 s, and 15 s at most.

**Test.** `JammedCellTest`, over its first seed and 30 others.
