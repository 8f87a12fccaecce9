# The radio's share of a later stage

**The problem.** With `--ordered`, the campus's p99 was twice the plain one ([where-the-time-goes.md](../../runs/where-the-time-goes.md)). Keeping a later
stage's votes ([then.md](then.md)) removes a call and a vote. What is left is one frame up, to say that the stage above has acted, and one frame down.

## The limit

Each firing of twelve new sites (`campus-peak`, 6 cells, 100 s, seeds 101 to 112; 48,214 firings, 35% of them in labs) was played again on paper,
over its own links. A genie knows of each loss at once, and the log takes no time. For three stages, a lab's two dampers move one after the other.

| p50 / p99 / `purge`'s p99, ms | one stage | two | three |
|---|---|---|---|
| The genie, with each firing alone on the channel | 41 / 103 / 113 | 42 / 118 / 133 | 45 / 130 / 151 |
| Today's first stage as measured, and the genie for the later ones | 61 / 238 / 263 | **65 / 252 / 285** | 66 / 261 / 301 |

The genie's step from one stage to the next takes 8 ms over one hop, 16 over two and 26 over three, and at p99 14, 32 and 59.
The second row is the limit for this work. It cannot be reached: nobody is told of a loss, and the channel is busy with other firings for about half of the time.

## What the slowest waited for

All figures are on the virtual clock: `campus-peak --ordered`, six sites of 6 cells and 100 s, and one coordinator. Seeds 1 to 6 were tuned to. The last three columns are means
over the staged firings from p98 to p99.6: from the decision to the first stage's act, from that to the leader's knowing it, and from that to the last act.

| | p50 | p99 | `purge` | µC | commit | acknowledgement | next commit |
|---|---|---|---|---|---|---|---|
| The plain peak | 62 | 227 | 246 | 921 | | | |
| Before | 85 | 465 | 543 | 1,185 | 24 | **208** | 98 |
| Votes are kept, and the radio is as it was | 71 | 386 | 439 | 1,156 | 22 | **223** | 23 |
| and a poll after 10 ms a hop, not 200 ms | 71 | 325 | 402 | 1,120 | 27 | 129 | 28 |
| and the acknowledgement goes in 2, 3 or 4 copies, by hops | 72 | 296 | 337 | 1,144 | 34 | 51 | 44 |
| and the commit is repeated when that is overdue, not blindly, and polled for meanwhile | 71 | 283 | 322 | 1,114 | 40 | 37 | 41 |
| **As built:** copies by the path's loss, and a poll after seven crossings | **71** | **281** | **320** | **1,092** | 42 | 47 | 36 |

An acknowledgement went once, and a lost one was polled for by a timer that was made for those that nobody waits for. Now the three steps cost alike, each about three times the
genie's. The rest is queueing in busy cells, behind the firing's own copies too. `PromptAck` has the rules.

| tried | p99 | |
|---|---|---|
| A ping for copies, which 0.4.1's firmware knows | 308 against 296 | It gives one hop no second copy. That firmware now gets the early poll and the repeats only. |
| Copies back to back | 312 against 296 | They delay the next commit, and cost 100 µC. |
| Repeats with no poll until they end | 336 against 283 | A device whose copies were all lost sleeps through them. |
| Fewer copies; none over one hop; a shorter gap between repeats; a first commit in two copies; other gaps between copies | 285 to 290 against 286 | All within the noise of about 5 ms. |
| A head start for staged firings; no gap before a late firing's frame | 285 and 283 against 286 | The same. |

Not built: a device that listens and repeats until its gateway says "noted". On paper it saves two surplus copies over three hops, and loses as much by waiting a round trip for each loss.

| p50 / p99, µC | plain | ordered, before | ordered, now |
|---|---|---|---|
| Far links, at half the load | 259 / 797, 4,602 | 357 / 1,485, 6,043 | 294 / 928, 5,230 |
| Bursts of 150 ms | 69 / 721, 1,811 | 95 / 1,030, 1,965 | 79 / 767, 1,977 |
| Frames collide | | 139 / 936, 2,356 | 110 / 577, 2,096 |
| A clinic: the leader 20 ms away, and 6 ms between its replicas | 155 / 316, 1,981 | 186 / 641, 2,417 | 191 / 413, 2,426 |

That last column is from the prototype, which differs from what was built by 4 ms and 3 µC at the peak.

On the twelve sites of the limit, which were not tuned to. Every check passed in the third row's runs, and the others were not verified. Naps, which come below, were off.

| | p50 | p99 | `purge` | µC |
|---|---|---|---|---|
| The plain peak | 61 | 236 | 254 | 921 |
| Votes are kept, without `PromptAck` | 71 | 404 | 460 | 1,191 |
| **With it** | **71** | **310** | **361** | **1,130** |
| The target, which is for real processes; the limit | 80; 65 | 280; 252 | 340; 285 | 1,100 |

**So the targets are missed even on the virtual clock,** by 30 ms and 30 µC. No timing of copies and polls that was tried moved the p99 further. What is left is the first stage's own tail and the
airtime of a busy cell. Of the added charge, five sixths are the labs' actuators, which listen while they are held and send the copies.

## The fixed 250 ms

A trial saw each stage, and each second command to a fan, wait 250 ms on an idle site. I guessed at the poll's timer, a lazy log and Modbus, and a small site showed nothing, simulated or real.
The trial's own site did: a smoke rule named all of a floor's dampers and fans. Such a crowd is briefed to ignore calls for 250 ms after a lock, since the calls for its commit go on that long, and it did so after *every* lock.

The item `heed` now comes with any outcome that is no crowd's. With it alone, that site's `purge` went from 328 to 88 ms at p50, and a second command from over 250 ms to 25.
The device could have guessed from how it was woken, but a neighbour's lost vote looks the same. It could have left its wake groups for that time, at the cost of a waking for each command.

The same site showed two more. One fan above thirty dampers counted as one of a crowd, whose acknowledgements may take 2.4 s. An awaited commit is now only as wide as its own stage in its cell.
And a `safety` stage's acknowledgement waited up to 120 ms, to let its transaction's other commits pass.

## Who releases a stage

| seeds 101 to 106: p50 / p99 / `purge`, µC | the campus | a clinic |
|---|---|---|
| The leader, by a decision of its own | 71 / 314 / 368, 1,131 | 187 / 433 / 506, 2,422 |
| **The same, and held devices nap** while no commit can come (`HeldNaps`) | 71 / 310 / 349, 1,139 | 186 / 435 / 487, 2,235 |
| The gateway, within its cell | 71 / 312 / 354, 1,145 | 167 / 396 / 444, 2,208 |

Naps of 8 ms gained nothing on the campus, so only those of 15 ms or more were offered, until [they were made longer](tuning-the-ordered-campus.md). They end within 100 ms, since a new command waits for that.

**The leader's release was kept.** The gateway's saves a round trip and a log write. That is nothing on this campus, should be about 11 ms a stage on real processes, and is 20 to 60 ms of a clinic's figures. But it cannot keep the promises:

- While a gateway may release a stage, a new hold, latch or interlock must wait for its word that it has not.
- If that gateway is lost and the device above dies, only the devices below know whether the stage has gone. Each must be asked, and must then drop the old gateway's frames, which takes a fence in flash that 0.4.1's firmware lacks.
- If one of them is dead too, nobody knows. The others must stay locked beyond 30 s, or the stage may be half applied.

[stage-radio-in-cell.patch](stage-radio-in-cell.patch) is what was measured. It has the design's timing for two stages, and none of its safety: the arming, the recall and the fence were built only in the model.
It might be worth building for a stage of one device with new firmware, where the last case cannot arise.

## The model

`model/stages.pml` has a device above and two below, with loss, a new leader, power cuts and two deaths. Keeping the votes holds, in 105,000 states, and each of nine rules
gives a counterexample when it is off. The first version, in which the leader chose when to send, had 12.9 million states.

With `IN_CELL` and one death it holds in 729,000 states, and fails without the fence, with a fence in RAM, or if a hold does not wait. With two deaths a lock never ends.
