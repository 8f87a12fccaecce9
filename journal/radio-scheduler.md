# The radio scheduler

## The problem

The textbook policy saturates both channels of a busy cell at the campus peak, and serves four firings in five within a
second. Even in an idle cell its p99 is about 670 ms, since every loss costs a timeout and a new wake call.

I explored on single cells, with real firmware and a toy shard (the gateway tests' `TestCell`): 150 cells, 70,000
firings at peak and 30,000 at a low load (0.05 at first, 0.1 from the fourth row), all on generator seed 11. The figures
in the docs are from the whole cluster, on other seeds. Each figure is one run, so a few milliseconds mean nothing.

## The steps

| | peak p50 / p99, ms | µC | low p99 |
|---|---|---|---|
| One frame and one call at a time, blind outcomes, lazy acknowledgements (669156e) | 84 / 623 | 2,029 | 291 |
| A locked device asks when its hinted listening ends; acknowledgements wait 1.2 s and ride again; reports back off by their own queueing | 80 / 461 | 1,888 | 273 |
| Prepares wait for a clear channel (3 ms of backlog, not 15), and timeouts ignore the last frame's wait | 79 / 405 | 1,785 | 247 |
| Bayes' rule for who is awake; nearly due repeats ride; small rounds for younger firings (411b3df) | 80 / 367 | 1,745 | 234 |
| A second search over 30 constants (e594957) | 79 / 367 | 1,716 | 233 |

[The vote in the report](vote-in-the-report.md) took off another tenth. Over four fifths of the slowest firings are
rooms three hops out. There the tail is 65 ms of report, 246 of votes and 42 of commit at peak, and 30, 167 and 34 in an
idle cell. So about 225 ms is this protocol's floor, and queueing adds the rest.

The constants came from a simultaneous-perturbation search (SPSA) on the mean of the slowest 2.5%, with penalties for
charge, the median and half-applied time. The second search found nothing, so further gains need fewer frames.

## What lost

Each pair ran on the same code, with one constant changed.

| idea | with | without | |
|---|---|---|---|
| Blind, unanswered repeats of prepares (969dde1) | peak 421, low 251 | 405, 247 | The search turned it off. The vote is lost as often as the prepare. |
| Immediate acknowledgements everywhere (21 cells) | 684 ms, 2,437 µC | 393 ms, 1,880 µC | Kept for wide transactions and bursts. |
| Votes twice from the third try, at any load | peak 402 and 1,862 µC, low 240 | 405 and 1,785, 247 | Kept for quiet cells. |
| Keep far devices' spare copies off near devices' frames | 368 | 364 | Not kept. |
| Pause between tries in a burst | 906 | 878 | Not kept. |
| Immediate acknowledgements in a bursty cell | 1,202; half applied 399 | 1,421; 1,056 | Kept, behind a detector. |

## Wrong guesses

- I expected eagerness to win: ask again early, repeat prepares blindly. Every duplicate vote costs up to 7 ms of a
  channel that the firing itself is waiting for, so patience won, even in idle cells.
- The first search wanted to believe that a call wakes a device for 24 ms, where the truth is 60. That was a wrong
  model, not a wrong constant: I had let each new call extend the listening of calls heard earlier.
- Parts that a hot counter answered `retry` each backed off alone, so they were never again asked in order. `hot-tuple`
  had a p99 of 30 s. With a device's parts in order it is 387 ms (5a3c805).
- Blind commits to 200 sleeping dampers left one of them a second late in nearly half the alarms, because loss was
  estimated too kindly and the error compounds with each copy. Acknowledged commits cut the p99 from 1,693 to 600 ms.
- Most of the tail under bursts looked inherent. Part of it was the device, which paused a second between reports
  after its quick tries. Mending that, and demoting a device after 32 tries and not 16, took p99 from 1,202 to 878 ms.

## Keeping the textbook fair

At full load it broke the 30 s lock bound. Pausing all prepares for 400 ms whenever a channel was full kept the bound but
cut the firings served to 30%, because they all resumed together. Shorter timeouts helped the idle cell (927 to 673 ms)
and broke the bound again. The cause was one backlogged device with a frame for each of dozens of releases: 1,135 of a
cell's 1,357 downlink frames in five seconds. It now sends four parts a try, and one floor for a run of aborts, and serves
88 to 90%. With 50 ms calls or every link at its worst it still misses the bound.

## Since then

[Ready at a call](ready-at-a-call.md) took up the idea of moving asks to the wake channel, and retuned these constants. Packing
equal ops once in a frame has not been tried.
