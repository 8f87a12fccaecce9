# Tuning the radio for stages

**The problem.** With held stages, the ordered campus still [missed every target](../../runs/timing-stages-and-speed.md): a p99 of 311 ms against 280, and 1,253 µC a firing against 1,100.
The question was whether small changes close that. **They do not.** Two were kept, for about 1.5% of the charge and at most 1% of the p99.

## Where the airtime and the charge go

One trace of three cells, 100 s. Lost frames from devices are not in it.

| airtime | share |
|---|---|
| Frames with blind copies of a commit, the last stage's among them | 44% |
| Votes | 20% |
| Reports | 14% |
| Acknowledgements that go alone | 9% |
| Prepares | 4% |
| The commit of a stage above | 3% |

A lab's fan or damper spends about 390 µC a firing, and a ward's light or valve, which has no stages, 330. So holding a stage is a sixth of such a device's charge, and the rest is what any voter pays.

The trace showed two wastes. The scheduler did not count a hurried acknowledgement as coming, so readers' spare copies filled the channel just as it was due. And held devices seldom napped: the nap
allowed for the acknowledgement's way up, but not for the commit's way down, and was dropped below 15 ms.

## Each change by itself

`campus-peak --ordered` on the virtual clock, with one coordinator: 16 sites of 6 cells and 100 s, seeds 1 to 16, 64,198 firings. "Tail" is the mean from p98 to p99.6. Chance moves it by about 3 ms, and `purge` by about 8.

| | p99 | tail | `purge` | µC | |
|---|---|---|---|---|---|
| Before | 306 | 300 | 350 | 1,130 | |
| Readers' spare copies wait while an acknowledgement is due | 303 | 297 | 343 | 1,131 | |
| A pressed commit rides on no frame until its acknowledgement is due | 302 | 297 | 344 | 1,125 | |
| Both | 306 | 301 | 353 | 1,125 | So neither gains. |
| **The acknowledgement's airtime is expected** | 304 | 298 | 337 | 1,127 | Kept. Each row below adds one change to it. |
| **Naps are a crossing longer, and offered from 6 ms** | 300 | 294 | 345 | 1,114 | Kept. |
| A repeated commit draws one acknowledgement | 310 | 304 | 359 | 1,120 | |
| Fewer copies of an acknowledgement: all lost 12% of the time, not 5% | 305 | 300 | 341 | 1,114 | On other seeds it cost 5 ms for 15 µC. |
| Repeats 13 ms a hop apart, not 9 | 306 | 298 | 340 | 1,130 | |
| A poll after ten crossings, not seven | 306 | 301 | 356 | 1,125 | |
| Spare copies are worth half as much | 298 | 293 | 333 | 1,122 | See below. |
| `SPARE_MISS` doubled | 303 | 297 | 345 | 1,126 | |
| `LATE_MS` times 0.7 | 301 | 294 | 341 | 1,124 | It adds 1.4 ms to the median. |
| `REPORT_MISS` times 1.5 | 301 | 296 | 350 | 1,119 | No gain once combined. |
| `READER_MISS` times 4 | 303 | 297 | 342 | 1,156 | |
| `LISTEN_A_HOP_MS` times 1.6 | 304 | 298 | 343 | 1,147 | |

On seeds 21 to 36, spare copies at a third of their worth took 4 ms off the ordered tail and 11 µC, but added 3 ms to the plain peak's. The plain peak must be no slower, so that was dropped.
With the two kept changes and fewer copies, it reached 1,097 µC here, with a tail of 297.

**Wrong guess:** that the gains would add up. Every combination that was tried had a tail of 294 to 302. The lowest of single changes were partly luck.

## The two that were kept, elsewhere

Seeds 41 to 48, all `--ordered`. A rule with no stage has no awaited acknowledgement and no held device, so the plain peak's rooms take neither path.

| p50 / p99, µC | before | after |
|---|---|---|
| The peak | 73 / 315, 1,170 | 73 / 314, 1,153 |
| Load 1.6 | 95 / 410, 1,349 | 96 / 406, 1,339 |
| Far links, at half the load | 303 / 933, 5,208 | 306 / 926, 5,144 |
| Bursts of 150 ms | 81 / 811, 2,014 | 81 / 766, 1,954 |
| Frames collide | 119 / 741, 2,316 | 120 / 760, 2,279 |
| The same, on seeds 49 to 60 | 109 / 788, 2,099 | 108 / 691, 2,072 |

## Against 0.4.1

Twelve new sites of 21 cells and 40 s, with three coordinators: `benchmarks/radio --first-seed 750001 --only '^(ordered|peak)$'`. This code's runs shared one JVM. Every run kept every promise.

| | 0.4.1 | now | target |
|---|---|---|---|
| Ordered: p50 / p99 / `purge` at the median site, ms | 87 / 482 / 547 | 72 / **298** / 334 | 80 / 280 / 340 |
| Ordered: µC a firing | 1,228 | **1,109** | 1,100 |
| Plain: p50 / p99, µC | 62 / 229, 931 | 62 / 229, 931 | no worse |

The targets are for real processes, which have added about 17 ms to the median and 120 µC. So none of the ordered ones counts as met. The table's other rows were not played again.

## Where the limit is

The plain peak's own p99 is 236 ms on such sites, and a lab three hops out needs an acknowledgement and a second commit after that, each over a path that loses half of its frames.
As in [the second protocol](../radio/lean-radio.md#why-it-stops-short-of-215-ms), a frame that hurries one room slows the others by as much. So constants will not reach 280 ms.
What could is fewer blind copies, and that needs a radio that tells of its losses.
