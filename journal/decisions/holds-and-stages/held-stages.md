# A later stage keeps its votes

**Problem.** With rules in safe order, the campus's p99 was twice the plain one, and the second stage was 62% of the slowest firings' wait
([where-the-time-goes.md](../../runs/where-the-time-goes.md)). [Each stage was a whole transaction](then.md), with a call and a vote of devices that had voted a moment before.
[stage-radio.md](stage-radio.md) has the limit, the model and the radio's share.

## The options

| option | on the way from one stage to the next | verdict |
|---|---|---|
| Ask again, as before | Acknowledgement, call, vote, log, commit | It remains for whatever goes wrong. |
| **The follow-up takes over the locks** | Acknowledgement, log, commit | Chosen. |
| Log the stage as armed at the decision, and send its commits on the acknowledgement | Acknowledgement, commit | Not built. A new leader cannot know whether the old one has sent them, so it could never stop the stage for a new hold, nor release its devices while the one above is dead. It would save 3 ms simulated, and about 10 on real disks. |
| The gateway releases the stage | The same, without the leader | It has the same doubt, and blocks in the model. See [stage-radio.md](stage-radio.md). |

The first journal entry had rejected held locks because they seemed to need a second way to the plant, and a mirror that shows a put which may be taken back. Neither is so, if the stage keeps its own
decision. The follow-up is begun, bound, judged and logged as before. Only its parts are not new: it finds them already locked, with their votes. So holds, latches, interlocks, `if able`, restores and
stages across buildings needed no change, no message or fact was added, and a device or gateway sees only a slow decision. A held part is undecided, so the leader can release it at any moment:

- **Another transaction asks the device.** A device applies its parts in order, so that one would wait. The held part goes instead, whatever the priorities. Only that device is asked again.
  The release comes when the other *asks*, and not when it binds, or a stuck rule that looks every 50 ms would undo every hold.
- **After 3 s.** It is a bound on the battery's cost and on the age of a vote, and nothing else rests on it. No lock is held or taken over if it could then last beyond 25 s.
- **A withdrawn vote, a join, an edit or a new gateway.** These already closed a sensor's lock that is kept between readers, and a held part is closed the same way.

**The price.** A device that dies within those 3 s gets its commit like one of the first stage, and is `pending`. Before, its follow-up would have gone ahead without it, to the same effect.
An override stops the stage only once the leader has heard of it.

## Figures

`campus-peak --ordered` on the virtual clock, 21 cells, 40 s, seeds 1 to 4: 22,728 firings, all served, with every check passed. Nothing was tuned on them.
The rows are three commits of one morning, so each also has what others had changed by then.

| | p50 | p99 | `purge`'s p99, by site | the phase `then`, p90 / p99 | µC a firing, by site |
|---|---|---|---|---|---|
| Before | 87 | 484 | 532 to 646 | 99 / 338 | not comparable: divided by follow-ups too |
| Votes kept | 72 | 401 | 443 to 501 | 35 / 266 | 1,168 to 1,216 |
| And the radio's prompt acknowledgement | 72 | 305 | 329 to 352 | 32 / 94 | 1,103 to 1,158 |

**Wrong guess:** that keeping the votes was worth "up to 250 ms of the p99". It took 83, and nearly all of the median's loss. The rest was an acknowledgement that could come 250 ms late.
In the slowest 1% the later stage is now 85 ms of 368, and the first stage's votes are 116.

Two smaller changes came with it. A rule's last stage is acknowledged at leisure, like a plain commit. And the home no longer waits to hear from a shard that has no line above a stage, which matters
[on slow lines](../../open-bugs/then-falls-behind.md). Proposing a follow-up without waiting for the log's beat was left out: it can save only 2 ms, for an extra sync each time.

## How often each path is taken

`rouse soak` counts the parts of later stages that committed on kept votes and on new ones.

| seeds | faults | kept | new |
|---|---|---|---|
| 350 of `--skip-rough` | 4,587 | 202 | 424 |
| 350 of `--plant` | 1,103 | 972 | 1,735 |

Most of the new ones were never held. In the last 100 of `--plant`, 265 parts were held: 228 were taken over, 17 ran out of time, 10 made way for
another transaction and 7 had to vote again. `--wired` held none, so only `WiredFanTest` has wired equipment in a held stage.

## A stage that waits costs no time

The leader's tick used to review every unfinished commit, twenty times a second. It now reviews one when a fact changes it, or when a time of its own has come: the end of a pause between attempts,
the end of a proof, or the moment to date it. Two changes had relied on that walk, and now say so themselves: a parcel's receipt, and the start of a timed stage.

## Follow-ups, in 0.5.0

The devices of all stages vote, but only the first stage is applied at the commit. Each shard logs what it still owes.
When the home learns that a stage is complete everywhere, the next is carried out by one transaction, the **follow-up**.
The shard that has all of its bags runs it, or else the home does. In each shard, the log entry that commits it also
removes that work from what is owed, so nothing is done twice. Only a device that does not answer is left for later.

A later stage's devices stay locked for up to 3 s after the commit, and the follow-up takes over their votes. It is
judged and logged like any other, so a stage usually costs one frame up, one log entry and one frame down. These locks
are in no log entry. The leader releases one as soon as another transaction asks its device, and the follow-up then asks
afresh. So it does after a change of leader or gateway, after a proof, and for a device that is in two stages or is also read.

A command that says `if able` is claimed but not put to the vote if the log says that its device is absent. The shard owes it in a stage
of its own, for which no other waits, and a follow-up delivers it.
