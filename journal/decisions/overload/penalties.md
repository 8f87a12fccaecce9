# A penalty ends with its cause

## The problem

In a long peak the busiest door stopped opening, and stayed shut after the crowd had gone. After 20 s of a slow log, rules stayed out for
minutes and the p99 stayed half as high again. A follower that had been cut off waited 5 s for a dead leader. Each was a penalty that blamed
the wrong party and then ran on a timer.

## Every penalty, and what ends it

| where | penalty | ends when | changed |
|---|---|---|---|
| Shard | The ration | The level falls. Each kind of work waits only for its own share, and none is stopped. | yes |
| | A breaker | A probe finds the culprit well, or the machine that held the rounds up. | yes |
| | The gap between pings of a slow device | 20 to 80 s, which a machine's recovery now overrides. | yes |
| | The pause after an abort | News of the bag, or 6 s at most. Attempts that woke nobody no longer lengthen it. | yes |
| | A doubted device; a shed rule; a halved chain | It is heard; the shortage ends; each commit adds one. | |
| | The refusal of a round too wide for its cell | 8 to 120 s. Only rounds that the cell's paths make unlikely get it. **A timer.** | |
| | Early binding after a late failure; counters in the order of names | Ten minutes. They refuse nothing. | |
| Gateway | The bar on offers | The shard answers quickly, or reports set rules off again. | yes |
| | The pauses between tries at a silent device | It is heard, or its cell is after a jam. | |
| Device | No offers from a level of 1.62 | Deleted. The gateway's bar covers unused offers. | yes |
| | Deafness from a level of 2.75 | The level falls. A device that serves parts no longer gets there. | yes |
| | Rare reports | Its own reports cost under a day. Those of events that were taken no longer count. | yes |
| Replication | Patience after stalls | 20 s, but a node's own stalls count only while it again hears nobody. | yes |
| | Doubled waits in elections | A leader is heard. | |
| | A starved node's rest from leading | 1 to 16 minutes. It delays no firing. **A timer.** | |

## The ration

The device's meter cannot tell one rule from another, and most votes have no prepare that could carry a class. So the device reports its whole
level, and the shard gives each rise to the kind of work that it last served. That replaces the low estimate of commands' cost.

| option | why not, or why |
|---|---|
| Skip the refusal for events, and keep one level | The device goes deaf at 2.75 by itself, and a door's spending would lock clients out for an hour after the crowd. Not built. |
| Delete the device's own limit | Nothing would stop a gateway that calls for ever. Not built. The limit stays, and each part restores 4 s of room under it. |
| Keep the table for all rules on readings | The peak's busiest rooms spend 2 to 7 days in an hour. In the hour below, a lab lost hundreds of matches in the last 20 minutes. |
| Widen it for all | A valve that follows a thermometer loses nothing by being slowed, and a wide rule is the storm that the limit is for. |
| **Count an eighth of the cost of small rules on conditions** | Chosen. A quarter served the plain hour, but with `then` a lab three hops out passed it in minute 55, and 54 firings were lost. |

The price is that a chattering contact can cost its room's devices 16 days in an hour, and about 33 in each further day, until somebody heeds
`battery`. Clients used to be refused outright above 2.6. They now follow the readings' curve of pauses, so the level settles and never overshoots far.

## The breaker

A sensor whose reading changes every second or two is too quick for a round behind a slow log. It was blamed, and had to be steady for up to 7 s,
which it never is. Now the recovery of any machine gives the rule a trial of 0.01 of a day, unless something else is measured to ail.

Wrong guesses:

- A crowded cell counted as a machine. A wide round crowds its cell by itself, so it kept "recovering", and a blind spent 0.55 of a day, not 0.04.
- Two rounds, granted by the probe that saw the recovery. On real processes one rule still stayed out, in one run of one. That was not traced.
  By reading, a gateway's brief recovery could use the trial up while the log was slow, and a failed round or a new leader lost the news. All three are mended,
  and the next run served all. No test yet fails without those three.
- The log's time was taken as known. An idle log keeps its last time, so a rule waited 20 s for another building's. A probe now times it.

## Figures

`rouse sim`, p99 in ms. Each is one run.

| `campus-peak` | before | after |
|---|---|---|
| An hour, 4 cells, seed 6501: unserved of 96,451 | 6,948 | 0 |
| The same: first and last ten minutes | 256; never | 256; 255 |
| The same with `--ordered`, 3 cells, seed 6511 | | All 71,977 served. 604; 648. The spans between have 599 to 615, and the rise was not traced. |
| 6 cells, seed 6502, from 30 s after 20 s of a slow log. Calm has 220. | 340 | 225 |
| The same cells with no fault: p99, and µC a firing | 221; 913 | 223; 907 |
| `--ordered`, 3 cells, seed 6512, from 30 s after a tenfold surge. Calm has 391. | | 383 |
| The same, after a power cut of everything and then a slow log | | 410 |

The simulation shows no lasting rise after a plain restart, even before the change, since it has no cold code to slow the log. On real processes and
four cores, the p99 was 257 ms before a restart of all coordinators and 245 from a minute after it. From 30 s after slow disks all 3,617 firings were served, at 225.
After the followers' stalls, `applied` showed 0.4 to 0.5 s after a leader was killed, where it took 5 s.

## What is left

- A sensor that changes every second passes a day's allowance on its own reports in about an hour and a half, and then reports every 2 s.
- Stalls on a node's separate links still look like a lossy network, and lengthen its patience for 20 s.
- [A far detector in a storm](../../open-bugs/storm-drains-a-far-detector.md) spends on work that commits, which no penalty touches.
