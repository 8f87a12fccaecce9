# References in place of names

**The problem.** A firing looked bags and devices up by name about 400 times. An estimate put the gain from numbers at up to 18% of a leader's time.

**What the profile said first.** At 150 cells, 17.6% of the leader's samples were in maps. Only 4.8% were in the plan's table of names. About as much was in other maps by name, and the rest by transaction, cell or number.

| option | verdict |
|---|---|
| A reference in each `Line` and `Effect` | It would reach the matcher and every guard, in a module that knows no shard. Not built. |
| A number in `DeviceSpec` | The plan's bytes are stored and sent. |
| References that each holder renews in `followPlan` | One forgotten holder is a command to the wrong device. A join or a restore also replaces a bag, with no new plan. |
| **References that check themselves** | Chosen. `BagMap` counts its changes, and a `BagRef` from before one looks its name up again. It cannot differ from a look-up, so there is one path. |

A rule's steps, its `when`, its lines' histories and each claim now hold references. Lines from a client or another shard are compiled as they come.

| `rouse shard-bench`, `campus-peak`, seed 7 | before | after |
|---|---|---|
| The leader's look-ups in the plan's table for each commit (30 cells, one call in eight counted) | 395 | 265 |
| The leader's µs for each commit (150 cells, four late laps, three pairs run side by side on a very busy machine) | 335, 342, 363 | 339, 344, 368 |

Commits, messages and logged bytes were the same in each lap.

**So a third of the look-ups went, and no time.** The likely reason is that those were repeats, which find everything in the processor's cache. The first touch of a device is what costs, and a reference has to be fetched too.
Of the 265 left, 44 are in `Judge.contested`, and about 50 on the way from a gateway's item to the log. Removing them is unlikely to gain more.

**Where the time is,** from that first profile: a rule's reviews 27%, of which the history of matches is 18; requests to the home's own branch 21%, of which binding is 9; the decision 14%; ticks 6%; encoding for gateways 5%.
No method has over 4% by itself. Fewer reviews and fewer steps a firing are the levers left, not cheaper ones.

**A fault of the bench.** With `--ordered`, a commit seemed to cost 900 µs and rising to 2,300, and a quarter of the attempts aborted. The ideal devices never reported a boot, so no stage was ever over.
They do now, and it costs about 430 µs, with 1.3 commits a firing. That run also showed that `FollowUps.tick` walks every unfinished commit, and for each all the parts that its devices are owed. It took 61% of the leader with thousands stuck. That walk is still there.
