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

## In detail

These details were noted while 0.4.0 was being built. The manual leaves them out.

### The scheduler

The radio gets one frame and one call at a time. Each is made up at the last moment from all that is due, across transactions. So the queue
stays in the gateway, where it can be ordered and merged. The scheduler runs only after the messages that have come, so a backlog cannot keep it from reading them.
It looks only at devices that have work, so its cost does not grow with the idle ones.

### What it learns

| what | from |
|---|---|
| A device's hops | The mesh header. |
| Its loss | Gaps in its frame counter. Until it has sent many frames, its hops are taken to lose what the cell's others do. |
| How long a frame and a call take | The gateway's own. |
| Whether frames can collide | Its own frames take a random time to leave an empty channel. Devices are then given turns to answer in. |
| Whether senders cannot sense each other | On such a channel, hops lose more than the 20% that they are built for. Turns and frames are then spread further apart, and devices send fewer copies. |
| Whether the cell is jammed | On such a channel, fewer than one frame in four arrives. It then calls and asks up to eight times more slowly. |
| Whether losses come in bursts | Runs of lost frames are longer than chance would make them. |
| The channel's load | The frames that it sends and hears, and those that must have been lost. |

From these it works out each device's brief.

### Getting a vote

A vote may be missing because the device is asleep, because it is awake and its vote was lost, or because the vote is on its way. The
scheduler keeps the chance of each. It calls while the first is worth a call, and sends the prepare when the second is likely, or when calls alone have gone on for long.

Calls and prepares go only when the channel will have room for their answers. `safety` goes first, then `normal`, then `comfort`, and within each the
oldest. So a full cell finishes what it has started, and its useful work levels off. On a busy channel other work stands back while a `safety`
vote is wanted, but not for the last eight of a wide rule. If that goes on for about three seconds, all take their turns by age, so nobody starves.

A busy channel is never empty, so nothing waits for that for long. A poll goes first once it is 100 ms overdue, or a second in a crowd. A device that has left 32 tries unanswered gets one more
in each second that its silence allows, but one that owes a `safety` vote is pressed until it is reported silent. One that has been called for 300 ms with no room for its frame goes ahead of all, and one such goes in each 50 ms.
None of this applies while collisions lose more frames than bad hops explain, since each further try would lose others.

A firing that has taken about 120 ms is **late**. While a cell has one, its devices are asked sooner, and near rooms that have only just been set off wait
for their calls. They have time to spare, and their votes would queue ahead of the late one's.

### Telling an outcome

Outcomes are repeated blindly until they have very probably been heard, because one frame serves a room where acknowledgements would take one
each. A device that has missed them all asks. One that sleeps is called first. An acknowledgement rides on the device's next frame, or
goes alone: within 1.4 s in a quiet cell and 3.6 s in a busy one, or promptly if a client, a `safety` rule or a `then` waits for it. On a very poor path it goes sooner, to leave time for more polls. A missing one is polled for. The gateway remembers what each device has acknowledged, and answers at once if a new leader asks again.

Most copies are needless, so each waits until the work that it would delay is small beside the chance that it is needed. On a full channel frames go up to 50 ms apart instead, so that many rooms share each.
Where losses come in bursts, blind copies would all be lost together. A commit is then acknowledged at once, and repeated until it is, for up to 0.7 s.

### Special cases

| case | treatment |
|---|---|
| A **crowd**: one transaction with 24 devices or more in the cell | They are called by name, as fast as their votes can pass, vote again if they are soon called again, and sleep until the outcome. Smaller transactions go ahead of them. |
| A **deep** cell whose frames collide: most of its airtime goes to paths of four hops or more | Each frame and each answer has the channel reserved for its whole path, and frames and calls take turns. Devices are called by name and vote in one copy. Outcomes go in about five copies, and a device that misses them all asks. Acknowledgements go within 1.4 s. This stops while a crowd is asked. |
| A device with over 12 parts a second | It is served in turns 150 ms apart, with all its parts at once. |
| A device with over 9 samples a second | It is told to report them in batches. |
| A backup that takes over | It sends the commits that are still pending without calls, since most lack only their acknowledgement. A device that is still locked asks. Parts that somebody waits for, and commits over 4 s old, are called as usual. |
| No wake-up receiver | It is met in its window and made **attentive**: it listens for 8 ms, and 6 more a hop, at a pace that follows its use. With a period of 2 s or more, [its window goes ahead of other work](../../open-bugs/windows-are-missed-in-a-busy-cell.md). If its word of when its window opens comes seconds late, the gateway aims wrong until a search of the whole period finds it. Word that a later frame has overtaken is ignored. |
| A heartbeat probe | It waits for the device's next window, where it costs the device nothing. If that fails, the device is called. |

### Attentive devices

A device stays attentive for 12 s after a meeting, and for a minute after a part if it had another in the minute before. Once it has voted, it naps until its transaction's last device can be reached.

| the device | listens every |
|---|---|
| is sought for a `safety` transaction | 250 ms |
| is wanted about every 15 s or more often | 500 ms |
| is wanted more rarely | second |
| has been attentive for 75 s with no vote | 5 s, whoever seeks it. That keeps to the battery table. |

### Tuning

The scheduler's tuned constants are the enum `TuningParameter`, and their values are in `tuning.csv` beside it. Each has a value for a calm cell, for a
crowded one, for a full one and for bursts, and a factor for far devices. `benchmarks/tune` searches for better ones in the simulation, on new sites and on all kinds
of radio at once. A cell is **swamped** while 24 devices or more are to be asked, or more than 48 hold locks. Its values are set by hand, and are checked
with `benchmarks/targets rough`.

### Silent devices

A device is reported `silent` once it has answered nothing for 1.5 s, and loss alone would explain that less than once in
100,000 times on a path that drops 20% a hop. A wait for the channel does not count, nor does a try on a congested one. A silent device is tried three times
after each pause. That is a sixth of its silence up to 3 s, grows again after 100 s, and is 90 s from nine minutes on. When a cell is heard again after a jam, its silent devices get 24 tries at once. It is also told to stop answering calls, so a
device that hears but is never heard stays inside its allowance. Its first frame ends the silence. A `safety` rule that needs it
brings six tries at once, ahead of all other work.

## Special cases, in 0.5.0

Acknowledgements can wait a
few seconds to share a later frame. If a client or a `then` waits for one, it comes at once and in copies, and the commit
is repeated until it has. Below `safety`, that may cost a tenth of a day's allowance in an hour. Meanwhile the next stage's devices stay locked, and nap if the leader is far away.

**A swamped cell.** Once the reports of devices that no `safety` rule names take over a third of the channel, each of
them is told to space its reports, so that together they take a fifth. Their samples wait in flash and share frames.
Firmware of 0.4.1 cannot be told this.

**Large transactions.** With 24 devices or more in one cell, they are called only as fast as their votes can pass, and
sleep until the outcome. With 0.4.1's firmware, such a device misses calls for 250 ms after any command.

**Collisions.** Where frames collide, the scheduler reserves a time for each frame and answer while 18 or more votes are
wanted. It always does so in a cell that is four or more hops deep.
