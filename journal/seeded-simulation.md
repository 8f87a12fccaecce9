# Seeded simulation

## The problem

Written scenarios passed, and so had 600 random fault schedules. What nobody had tried was random rules: lines across
shards that cannot be met, devices that listen only in their windows, and small batteries, all amid faults. The method
is in [the docs](../docs/how-it-works/testing.md).

## What ran

Eight threads of a shared 32-core Xeon with a load of 45 to 70. Each sweep was stopped for the fixes that it led to, and the
next took fresh seeds. The code and the generator both changed between them.

| commit | from seed | seeds | failed |
|---|---|---|---|
| 83744b5 | 1 | 400 | 18 |
| f93bdfd | 1 | 20,000 | 8 |
| 2e2ab73 | 20,001 | 23,000 | 3 |
| shortly after 7d15e70 | 100,001 | 17,000 | 9 |
| f9aeae2 | 200,001 | 22,000 | 3 |
| 433fa43 | 300,001 | 24,000 | 2 |
| f90d433, before its last rebase | 400,001 | 62,000 | 6 |
| e13980b | 500,001 | 3,000 | 0 |
| 7ef5a96 | 1,000,001 | 67,000 | 12 |
| 2bdc130 | 2,000,001 | 40,000 | 1 |

That is about 278,000 different seeds, with no clean 100,000 at one commit until [the last sweeps](#the-last-sweeps). Of the six in the sweep of 62,000, five have
been fixed and one is open. No seed showed a half-applied transaction, a tuple taken twice, a lost commit or a fault of
Raft. The bugs were of progress, time bounds and batteries.

## Bugs in the system

| seen as | cause | fix |
|---|---|---|
| 195 wake calls for one device, and others starved | A waiting `safety` rule looked again every 50 ms with its head start, and displaced everyone before it found its tuple still missing. | It looks without the head start. |
| One attempt ran for 109 s | Every round after a meeting set a new deadline. | Only the first does. |
| That attempt locked two devices four times a second | A late line that revisits a bag cannot be rehearsed, so each try failed only after the votes. | Later rounds bind everything early. |
| A rule spent its deadlines in rounds | Backtracking tried up to 1,024 choices that had nothing to do with the missing tuple. | Only steps linked by a bag or variable. |
| A lock held for 51 s beside a working backup | The gateway was cut off from one shard, but not from the cell's keeper. | The gateway that reaches more shards serves. |
| Up to three days' allowance spent at normal priority | A device attended, and listened as hinted, on its overdraft. | Only for `safety`; others end with `budget`. |
| A window-only device never met | Tries were further apart than its window, in step with it, paced after a late pong had given a wrong phase, or swept only part of a period. | Sweeps are whole, more frequent, dithered and unpaced. |
| A part overdue after a wipe | The blank device had backed off to 15 s, and ignored the returning gateway. | A commit or floor makes it ask at once. |
| A healthy device unreachable for two minutes | After 90 s of silence pings are rare, and three pongs in a row were lost. | A copy for each hop. |
| An event lost to a clock jump | A new leader with under 5 s of log took the old leader's wrong clock for an outage. | Not if it has ever applied a fresh entry. A restarted one still did (seeds 435206 and 6643), so the outage now counts only for a device that rebooted too. |
| A match forgotten, in eight of the 67,000 | A site edit made followers take their bags whole, which hid a brief break in another shard's reading. Running rules where their counter is made that common. | The feed goes on unbroken. |
| 70 rules on one device starved, textbook only | 56 parts were asked at once, and parts never sent were still released. The second also wasted wake-aware frames. | 8 at a time; no such release. |

The independent check had found that 19 window-only devices wanted at once were not met. In simulation 7 of 19 committed
within 25 s after a gateway's restart, and 29 of 60. With a steady search for the first minute, and no room kept for
answers to blind frames, all did, in 7 s and 20 s.

## The seeds that were left open, and those of the next sweep

Each was played again at the commit that found it. The journal had blamed a removed coordinator for holding clients' requests.
That guess was wrong: a removal only supplied the change of leader, or of members.

| seeds | seen as | cause | fix |
|---|---|---|---|
| 1016352 | `at most every 300ms` committed twice in 144 ms | The rest ran from the proposal. The decision committed a second later, under the next leader. | A second fact dates the rest once the commit is known. Starting every rest afresh at a failover needs no fact, but a rest may be a year. |
| 1001982, 3027476 | A shard without a leader for good | A move was called off, but the leader kept its old wish and made the newcomer a voter just as that node deleted its replica. Reading showed a second way in: a move counted as done before it was committed. | The wish is always renewed, and only committed members count. |
| 1025129, 3013985 | An outcome 19 s into a 10 s deadline | A waiting transaction is in no log, so after a hand-over it began again with the whole deadline. | The node that holds the request, and the Java client, pass on what is left. |
| 2031461 | A rule starved behind one with `then` | Its place in the line for a promised point lapsed while it met a sleeper. It also went to the back at each new attempt. | It keeps its place, and the line is by the age of the match. It still loses one turn if the promise lapses just as an attempt ends. |
| 3004412 | Textbook only: a cell silent after its gateway's pause | A frame that "took" 58 s was read as 58 s of congestion. | At most 1 s. |
| 5000825 and 6002081, with long faults and cuts made more common | A lock held for 83 s | Two leaders were cut off from each other alone, so both stayed in office and the outcome had no way. | Followers pass batches on, and batches are numbered to keep their order. My first fix missed a cut of one way, where answers took the dead path; a batch now says that its sender hears nothing. Moving a leader instead needs both ends to agree on who is at fault. |
| 3093648 | A small battery overdrawn with no `safety` rule | A search for a window filled every frame, while the wake channel went on calling devices for spare frames that never came: 80 calls in 5 s. | No such calls during a search. |
| 3102174 | Four of five restarted members, and no leader for 60 s | The fifth had the newest log and reached only two. It could not win, and its refusals kept the others waiting for it. | They wait 5 s, unless their logs are empty. Four of five is safe with one bad disk, which is all that is promised. |
| 3035100, 3068822 | No outcome for 35 s at 30% loss between coordinators | A recovery needs all eight messages of two rounds, and each failed term doubled the wait. | Silent voters are asked again every 50 ms. With 70 s of such loss forced on seeds 1 to 200, 8 failed before and none after. Excusing the loss would have been one line. |
| 8036071, the one failure in 98,000 from 8,000,001 | A client starved at a promised point | A `safety` rule with `then` set itself off again, and each firing passed the line. | A `safety` transaction that finds somebody who has been passed before waits 500 ms. The first is never slowed. |

The sweep took batches of 10,000 from seed 3,000,001, each at the newest commit. Of the first 110,000, 8 failed: seven are above, and
3008950 was the false alarm of 18129 again. Seeds 3,110,001 to 3,180,000, over seven commits from 1959313 to 377735f, all passed. Another
19,000 were played with a changed generator that made spare nodes, long faults, cuts or small batteries common. Four of those failed,
so a bias finds rare faults faster than more seeds do.

7102393 (at ef747d5, with three devices in ten frugal in every seed) was the last one open. A device allowed 1.4 s a day spent 3.6 s
with no `safety` rule. A trace showed 112 calls in 3 s from a deposed gateway, back from a pause and cut off, while the device dropped
its frames for their old epoch. The device listened to any call until its overdraft was gone.

| option | |
|---|---|
| A shorter grace for a gateway that has lost its shard | It mends one caller only, and outcomes need the grace during an election. |
| Mask calls once the bucket is empty | Then no `safety` part could reach the overdraft. |
| Give calls a fixed share of the overdraft | Once that is spent, one lost frame costs a `safety` part a minute, for hours after. |
| **Double a pause after each call that brings nothing** | Chosen. The cost grows with the logarithm of the spate, and one frame of the true gateway clears it. |

`BatteryTest` plays an hour of such calls.

443059 (an outcome 15.2 s into a 10 s deadline) cannot be played again: its commit was rebased away, and the seed passes at both
neighbours. It fits the restarted deadline, but that is not proved. 1054224 and 18129 were false alarms; see
[changed checks](changed-checks.md#false-alarms-that-were-traced).

A device past its overdraft still ends transactions `unreachable`. That is right: it is silent, so `budget` would be a guess
from an old hint, and would tell an operator to wait when the device may be dead.

## The last sweeps

Twenty machines of 8 cores play 100,000 seeds in under two minutes. From 10,000,001, at `ea6943b`, four failed.

| seeds | seen as | cause | fix |
|---|---|---|---|
| 10056097, 10087122 | A window-only device never met again | It had restarted under the backup, so its gateway aimed at an old phase. Sweeps began late by a stagger of up to two windows, always the same one. | A sweep ends late by as much. |
| 10011286 | Two rules and a client locked one device 3,000 times | A rule failed at a late line whose token its successor had taken, and both let go. It then starts afresh as the younger, which breaks the cycle, unless its leader's clock is a day behind. | A late line that fails after a good rehearsal is bound early. That needs no clock. |
| 10043824, **open** | Textbook only: a rule had not committed after 120 s of calm | 70 rules shared one sensor three hops out. The others got through between 90 and 122 s, and this one seems to have been in its minute's pause when the run ended. | None. |

Seeds 11,000,001 to 11,100,800 then **all passed at one commit,** `8fa5057`.

## False alarms

| check | change |
|---|---|
| `final-bags`, seed 9003599 | A short run ended 25 ms after a commit whose word to another shard had been lost. It now goes on for a second after its last fault. My first change played such seeds for longer instead; its reviewer showed that this excused too much, and that the longer play is another run in a third of the seeds. |
| `battery-bound` | Without a `safety` rule it allowed 1 s past the bucket. Parts under way on a full channel cost 1.6 s, so it allows 4 s more, never beyond the overdraft. This one is a real loosening. |
| `exactly-once` | The move after a `release` was taken for a surplus when an `rd` or `none` of the part had the same id. |
| `once-a-match` | Events of two devices with equal ids were taken for one. |
| `priority-array` | A timed hold that reached flash as the power went is logged 2 ms after the boot that ends it. |

Four more were the soak's own. It ended runs before a new leader had heard of another shard's commit, or with no fault
struck, when the checks take a run as settled. It dated attempts by a clock that had jumped. Its site edits had
`safety` rules that the battery check could not see. And it did not record 30% loss on the wired network as an outage,
though leaders and sessions do not last in it; 10% still excuses nothing.

## Making seeds cheap

The profile is flat, and mostly messages between members. So the gain had to come from less virtual time. These are CPU
times for whole sweeps, compiling included, so the shorter ones are overstated.

| | ms a seed |
|---|---|
| A fixed 8 s for faults to end, then settle as `rouse sim` does (400 seeds) | 540 |
| End 2 s after the last fault, and play again with 120 s if anything is open (1,000 to 6,000 seeds) | 290 to 125 |

About one seed in nine needed the second play, so a step of 12 s went in between. Long sweeps then ran at about 70 seeds a
second, or 115 ms of a thread each. The aim of 100 ms was missed.

## Wrong guesses

- I expected the faults of disks and Raft to find the most. They found nothing; unmet lines and sleepy devices did.
- I first meant a waiting `safety` rule to take its head start back once its lines could be bound. It would then displace
  the very transaction whose `put` it had bound to, for ever.
- Failing seeds were to be kept by number. The generator changed too often for that: one seed "passed" after a fix only
  because it had become another scenario, and had to be played again with the old generator.

## The sweep before the fixes of 0.3.0

It ran at `6b94889c`:

```sh
./rouse soak --from 1000001 --seeds 50000 --threads 10
./rouse soak --from 1050001 --seeds 50000 --threads 10
```

That is 100,000 seeds, of which 2,439 were [rough](../docs/how-it-works/testing.md#rough-seeds). **109 failed**: 101 rough seeds and 8 others.
Except where the tables say so, the failing seeds were played again at `18b70337`. No sweep has run at that commit.

These are the failing seeds that are not rough:

| check | seeds | cause | at `18b70337` |
|---|---|---|---|
| `no-progress` | 1009280, 1014834, 1065072, 1085903 | With wake calls of 50 ms over a poor path, the gateway called a device without end and never sent it a frame. | Pass. Mended in `2ffdd62b`, and held by `SchedulerTest`. |
| `action-bound` | 1003957 | A device without a wake-up receiver said when its window opens, and that frame came 3 s late. The gateway aimed wrong, and after a jam the device acted 0.7 s past its bound. | Passes. `18b70337` ignores such a frame if a later one has overtaken it (`DeliveryTest`). One that nothing overtakes still misleads. |
| `battery-bound` | 1058700 | A sensor with an allowance of 0.1 µA held an offer through an outage and three power cuts. It listened until its own limit stopped it, and spent 26,161 µC where 26,160 are allowed. | Still fails. |
| `no-match-forgotten` | 1028749 | A rule failed four times on a device with an allowance of 0.3 µA, and was [paced](../docs/guide/batteries.md#how-it-works) as designed. The check sees only the two attempts that locked the device, so it expects no pacing. | Still fails. The check's estimate is at fault. |
| `starved` | 1098440 | A rule kept running out of time long after the last fault. Not traced. | Still fails. |

Every rough seed that failed has far links, or else six hops (`deep`) on a channel where frames collide. At `18b70337`, 17 of them pass and 81 still fail.
A seed that passes there may only have had better luck, since any change to the radio gives it other losses. A check in brackets is the one that the seed now fails first.

| check | workload | radio that they share | still fail | pass at `18b70337` |
|---|---|---|---|---|
| `all-or-nothing` | `deep` | collisions with hidden pairs | 1050502 (`slow-recovery`) | 1062638 |
| `lock-bound` | `crowded-alarm` | far links | 1034676 (`slow-recovery`), 1081334 (`slow-recovery`) |  |
| `lock-bound` | `deep` | collisions | 1047878, 1086910, 1095766, 1001097 (`slow-recovery`), 1057390 (`slow-recovery`), 1097078 (not played again) | 1065590, 1072273, 1088017 |
| `lock-bound` | `fire-mode` | far links, collisions with hidden pairs |  | 1008518 |
| `lock-bound` | `outage` | far links, collisions | 1002081 (`slow-recovery`), 1005238 (`slow-recovery`) |  |
| `no-match-forgotten` | `deep` | collisions with hidden pairs | 1019670, 1018030 (`lock-bound`), 1060342 (`lock-bound`), 1069198 (`lock-bound`), 1083630 (`slow-recovery`), 1094782 (`lock-bound`) | 1028198 |
| `battery-bound` | `daylight` | far links, collisions | 1064729 |  |
| `battery-bound` | `highest-zone` | far links, collisions with hidden pairs | 1079694 |  |
| `crash` | `crowded-alarm` | far links, collisions with hidden pairs, slow calls | 1030822 |  |
| `starved` | `daylight` | far links | 1057062 | 1038899 |
| `starved` | `highest-zone` | far links, collisions with hidden pairs | 1040662 |  |
| `slow-recovery` | `crowded-alarm` | far links | 1006960, 1008190, 1014176, 1017702, 1025410, 1025492, 1031847, 1033241, 1044762, 1046156, 1064032, 1076250, 1081785, 1092486, 1027665 (`no-bag-blocked`), 1046197 (`no-bag-blocked`) | 1053987, 1089329 |
| `slow-recovery` | `deep` | collisions | 1031806, 1053126, 1042302 (`lock-bound`), 1067886 (`lock-bound`) | 1013233, 1018153, 1071617 |
| `slow-recovery` | `outage` | far links | 1038694, 1092363 (not played again) | 1046443, 1052552, 1057431, 1075389 |
| `slow-recovery` | `power-back` | far links, collisions | 1036521 |  |
| `slow-recovery` | `read-all` | far links | 1000318, 1002040, 1004910, 1007001, 1016267, 1017907, 1020408, 1021392, 1023934, 1026271, 1031519, 1033528, 1033938, 1035004, 1038981, 1041646, 1042097, 1042876, 1044557, 1047468, 1052101, 1052142, 1059891, 1068870, 1070838, 1071863, 1072150, 1077521, 1088386, 1088878, 1089001, 1090805, 1091584, 1092814, 1093798, 1094454, 1095192, 1095602, 1098021 (not played again) | 1085557 |

The rough seeds were not traced one by one. This much is known:

- In the two `all-or-nothing` seeds, a fan had not applied its part of a commit when the record ended.
- Where senders cannot sense each other, the gateway called ever more devices until almost nothing arrived. `d2c4774d` eases that (`JammedCellTest`), but such cells still break the 30 s bound on locks.
- `read-all` and `crowded-alarm` need the votes of a crowd of far devices in one cell within one deadline. Nearly all those seeds still fail.
- The two rough `battery-bound` seeds spend up to a quarter more than they may. The cause is not known.
- In the `crash` seed no program crashed. One of 247 devices did not join within two minutes, so the run never started. The cause is not known.
