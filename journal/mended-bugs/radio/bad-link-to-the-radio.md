# A slow or lossy link to the radio broke the time limits

**Found by.** `soak --plant`: four seeds in 2,000 at 8821893f, then 412003014, and ten more in 5,000. In each, a cell's gateway and its backup were both ill, and one of them had a link to its radio
that took 300 ms or lost 30 to 60%. Commands came up to 21 s after their commits, and locks lasted over 30 s.

**Wrong guesses.** A gateway that is short of processor time, since the record calls every such ailment `slow`. And that a fix needs the radio to date frames and send them at a stated time.
The scheduler only has to know the round trip.

## Causes

| cause | now |
|---|---|
| The radio got one frame and one call at a time, and the next waited for its report. A lost one took 400 ms, and a window lasts 20. | While `LinkToRadio` finds the link bad, `Air` reports each as over when it should be. |
| The wait for a lost report counted as a queue of 400 ms on the channel. So the first mend alone did worse at 30% loss: 34 commits against 100. | It counts as none. |
| Windows, answers and a device's listening were timed without the link. | Each allows for its round trip. |
| A timed hold's commit names the device's newest frame, and the device knew only its last eight. Asking again for each commit, it was soon always more than eight ahead. The first mend's quicker repeats brought this out, in seeds 413000258 and 413000758. | Frames in quick succession share an entry, so a second's worth is known. |

Two things had to be kept. A dead radio must not get its devices blamed, so a link that passes nothing is not called lossy, and a try counts toward silence only by the share of exchanges that come back.
And the gateway's own measure of its waits, by which its cell goes to the backup, no longer saw lost reports among the quick ones that now pass them. `SickGatewayTest` showed that.

**Passed over.** Ending the early reports once `RadioWatch` calls the radio dead. At 60% loss it sometimes does, and the cell then fell back to a frame in 400 ms: 1 run of 24 failed.

## Figures

Ten commands to two actuators one hop out, in a cell with no backup. Each cell of the table has the commits of 240, and then the runs of 24 that broke a promise. The fix was developed on these seeds.

| link | with wake-up receivers, before | after | without, before | after |
|---|---|---|---|---|
| 60 ms slower | 240, 0 | 240, 0 | 71, 4 | 240, 0 |
| 300 ms | 240, 0 | 240, 0 | 35, 5 | 240, 0 |
| 500 ms | 240, 0 | 240, 0 | 24, 1 | 240, 0 |
| 10% lost each way | 240, 0 | 240, 0 | 162, 4 | 240, 0 |
| 30% | 240, 0 | 240, 0 | 100, 12 | 240, 0 |
| 60% | 192, 22 | 240, 0 | 33, 3 | 238, 0 |

On 40 other seeds, three hops out with 20% loss a hop, no run broke a promise at 60 ms, 300 ms, 10% or 60%. The eleven seeds that were played again keep their time limits, and 400 new ones of `--plant` kept every promise.

**Cost.** None on a sound link. On a slow one, the tries for a window go on for the whole round trip. A busy cell of such devices was not measured, and will need its backup.

**Test.** `BadRadioLinkTest`.
