# Hand-overs fed on each other

**How it showed.** With four coordinators on each machine of four cores, a hospital's buildings went round all three of its coordinators in two or three seconds, with no fault.
For the next five to ten, it lost about a quarter of its firings. [Both builds](../../runs/health-system-in-turns.md) did it. The 599 untraced failovers of an earlier run look the same, but their logs are gone.

**Cause.** A starved leader hands over within a second. Its heir then works through the take-over on code that it has hardly run, and uses 1 to 1.7 cores. On a shared machine its tasks wait,
and it does not reach the 40% of the machine that would mark the lag as its own work. So it took itself for starved, and handed over to the node that had just come to rest. `FailedHandovers` stops that only after a full round.

| option | rests in a run; of those, within 5 s of a take-over | firings lost, of 201,504 |
|---|---|---|
| As it was | 28, 14, 28; 14, 7, 9 | 4,601, 1,904, 11,243 |
| Every leader first bears starvation for 10 s for each core that it uses | 1, 9; none | 3,490, 18,886 |
| **Only an heir does, from its take-over on** | 15, 16; none | 1,826, 6,004 |

**Wrong guess:** that hand-overs did only harm there, since 93% of the first run's losses came around one. Without them a machine that led too much stayed full for a minute, beside one that was a third idle.

**Fix.** After a take-over a node keeps what it leads for 10 s for each core that it is using, and 20 s at most. Heirs that used a core were behind for 5 to 10 s. A node with little to do hands over as quickly as before.

The going round is gone. **These runs do not show that fewer firings are lost,** since they differ sixfold with the same build.

**Cost.** A busy heir whose machine really starves keeps its buildings for some seconds longer.

**Test.** `SharedStarvationTest.anHeirThatIsBehindWithItsTakeOverKeepsTheBuildingUnlessThatLasts`.
