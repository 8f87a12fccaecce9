# The leader's time for a firing

**The problem.** A leader's thread took about 250 µs for a firing, so [900 cells in one building](../overload/busy-leader.md) did not fit on
one 32-core machine with their devices, and a leader that had fallen behind did less than one that had not. The aim was 100 µs.
**It was missed.** The changes below each removed what they were aimed at, but the thread on the loaded machine went only from
283 to 265 µs. Shared votes, channel turns and battery rations were added to the same path meanwhile.

## The bench

`rouse shard-bench` plays a scenario to the real shard on one core. It first showed 120 to 165 µs at 900 cells and 70 to 85 at 30,
on a busy machine, so nearly half was waiting for memory. Its timings there swung by a third from lap to lap, so choices were made
on profiles and counts.

| change | in the profile before | after |
|---|---|---|
| One table of bag numbers for all maps (`BagMap`); devices share their points, and rules their patterns | `HashMap.getNode` 21.5% | 8.4%, and 4.3% in the table |
| The trace keeps chains and plain fields, not collections and builders | look-ups of open parts 5.5% | 4.0% |
| Log entries are encoded on the log's loop | 8.5% | moved, not removed |
| Votes and acknowledgements that the shard cannot use yet share a message (`ItemBatcher`) | 10.3 messages a firing | 7.1; simulated p99 267.8 ms without and 268.6 with, on 56,285 firings |
| A loop wakes each socket thread once for all its tasks at hand (`LoopThread`) | 9% of the real thread | not profiled again |
| A new firing starts ahead of the backlog | 14.4 to 15.6 messages a commit, in overload | 11.3 to 12.7 (both before `ItemBatcher`) |

## Every run on real processes

`benchmarks/scenario campus-peak --buildings 1`, on a 32-core AMD EPYC virtual machine that ran nothing else. "Stolen" is seconds
waited for the host.

| cells | commit | stolen | leader's thread | served | within 1 s | p50 / p99 ms |
|---|---|---|---|---|---|---|
| 450 | `5819835` | 110 | 85% | all | 99.997% | 74 / 284 |
| 450 | `e22c937` | 10 | 80% | all | 99.999% | 75 / 285 |
| 900 | `e22c937` | 69 | nine elections | 43%, which fails `enough-committed` | 0.001% | endless |
| 600, profiled | `cb133f5` | 95 | 98% | 88% | 70.8% | 180 / endless |
| 600, usual inlining | `cb133f5` | 37 | 97% | 99.0% | 96.5% | 124 / 1,866 |
| 600 | `8ab4928` | 308 | | stopped after 200 s, before its report | | |
| 600, usual inlining | `8ab4928` | 129 | 95% | 98.5% | 95.8% | 124 / endless |

An earlier commit [served all of 600 cells](../overload/busy-leader.md#every-run), with 5 s stolen.

## Wrong guesses

- That the bench's time would be the real one. It gives 105 µs where the loaded machine gives 265. The real profile has the same
  shape, plus a tenth for waking sockets, so the same code runs at less than half the speed beside 13 busy cores.
- That starting new firings first would make useful work level off. On the bench at 150 cells, where a commit takes 95 µs while
  the leader keeps up, it takes 120 to 160 µs at about 1.1 times the limit, 190 to 220 at 1.5 times, and 320 to 490 at 2.3 times.
  Samples, heartbeats and the records of missed matches cost the same whether or not anything commits.

## What is left

The real profile is flat. Binding, the trace and the facts are spread over hundreds of small allocations, and a home talks to its
own participant in the messages that it would send to another shard. A factor of two needs a path without those messages for
rules in one building, or several schedulers. Neither was built. The elections at 900 cells were [explained later](../overload/falling-behind.md). The launcher
limits inlining for the sake of small machines, and the runs above hint that a large one does better without the limit.
