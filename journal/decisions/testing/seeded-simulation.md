# Seeded simulation

## The problem

Written scenarios passed, and so had 600 random fault schedules. What nobody had tried was random rules: lines across
shards that cannot be met, devices that listen only in their windows, and small batteries, all amid faults. The method
is in [the docs](../../../docs/how-it-works/testing.md).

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

That is 100,000 seeds, of which 2,439 were [rough](#rough-seeds). **109 failed**: 101 rough seeds and 8 others.
Except where the tables say so, the failing seeds were played again at `18b70337`. No sweep has run at that commit.

These are the failing seeds that are not rough:

| check | seeds | cause | at `18b70337` |
|---|---|---|---|
| `no-progress` | 1009280, 1014834, 1065072, 1085903 | With wake calls of 50 ms over a poor path, the gateway called a device without end and never sent it a frame. | Pass. Mended in `2ffdd62b`, and held by `SchedulerTest`. |
| `action-bound` | 1003957 | A device without a wake-up receiver said when its window opens, and that frame came 3 s late. The gateway aimed wrong, and after a jam the device acted 0.7 s past its bound. | Passes. `18b70337` ignores such a frame if a later one has overtaken it (`DeliveryTest`). One that nothing overtakes still misleads. |
| `battery-bound` | 1058700 | A sensor with an allowance of 0.1 µA held an offer through an outage and three power cuts. It listened until its own limit stopped it, and spent 26,161 µC where 26,160 are allowed. | Still fails. |
| `no-match-forgotten` | 1028749 | A rule failed four times on a device with an allowance of 0.3 µA, and was [paced](../devices/battery-ration.md#how-it-works) as designed. The check sees only the two attempts that locked the device, so it expects no pacing. | Still fails. The check's estimate is at fault. |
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

## In detail

These details were noted while 0.4.0 was being built. The manual leaves them out.

### Seeded simulation

```sh
./rouse soak --from 1 --seeds 10000 --threads 8   # prints each failing seed; exits with 1 if there is one
./rouse soak --from 4711 --out /tmp/seed          # plays one seed, and writes its scenario, record and report
```

A seed picks a whole small campus and what goes wrong in it. The real coordinators, Raft, gateways and firmware then play
it on a virtual clock, and the record goes through every check. The same seed
gives the same record at the same commit. `SoakTest` runs the first 400 in the build. Ten threads of a busy 32-core
machine play 10 to 30 seeds a second.

| the seed picks | from |
|---|---|
| Site | 1 to 3 buildings, 1 to 3 cells that span them, backups, and 4 to 10 devices with points of every role. Some have no wake-up receiver, and some an allowance that lasts seconds. |
| Rules | Random lines on any building's bags; token pairs; opposed lock orders; up to 70 rules on one counter; rules that fight; `when for`, priorities and deadlines. |
| Traffic | For 3 to 12 s: lone and chattering samples, broken probes, floods of events, and client requests, some with a key sent again. |
| Radio | Up to 3 hops at 20% loss, bursts, slow wake calls, repeats and reordering. On one seed in four frames collide, half the time with hidden pairs. One seed in five uses the textbook protocol. |
| Cluster | 3 or 5 members, sometimes with a spare node. Two seeds in three shrink snapshots and log segments to a few kilobytes. |
| Scenario faults | Every kind that `scenario.yaml` has, for 1 ms to 90 s; and a gateway that never returns. |
| Other faults | Lost and slow messages; messages between shards that are repeated, held up or reordered; partitions of some pairs or one way, slow and full disks, failed syncs, flipped bits, and clocks that jump by up to a day. Every kill is a power cut that may tear a write. One seed in seven starves some coordinators or gateways of processor time. |
| Operators' work | Site edits (rules changed, rows sorted, points and devices added and removed, devices installed again in another order), disks replaced in turn, hand-overs, and a coordinator removed and added again. |

Each seed draws only some kinds of fault, so that none drowns the others. Most strike within 300 ms of a sample, or when
a rule locks or is decided. No seed loses more disks than a shard survives: it has one node that may lose its disk at any
time, or loses them one by one as each has rejoined, or touches only a minority.

### The last sweep

It ran at `f941fe7f`, for 0.3.0:

```sh
./rouse soak --from 9600001 --seeds 12000 --threads 10 --skip-rough
```

**Three of these 12,000 seeds failed.** None lost, doubled or half applied a commit. A sweep of about 25,000 from 9500001, at `e08dbed0`, failed nine, of which three have been mended.
Each has a file `journal/bug-NAME.md`, which says whether it is still open.

| seeds | check | name |
|---|---|---|
| 9602577, 9605893 | `no-match-forgotten` | `rule-is-not-tried-after-the-faults` |
| 9604515 | `no-progress` | `device-is-not-reached-after-a-jam`, since mended |
| 9516792, 9524297 | `no-progress` | `budget-refuses-after-the-faults` |
| 9504444 | `battery-bound` | `tiny-allowance-is-overrun` |
| 9512267 | `shown-in-time` | `applied-shown-late` |

At `95a32ad4`, 24 of 400 rough seeds from 9200001 failed, all on checks of progress or batteries: `slow-recovery` (16), `shown-in-time` (4, which hold now), `starved` (2), `battery-bound` and `no-bag-blocked`.
They were not traced one by one. In an earlier sweep, at `b2131551`, every rough seed that failed had far links, or six hops on a channel where frames collide, and two had locks of 34 and 44 s.

At `95a32ad4` too, 300 seeds each of the fault search's modes `deposed` and `storm` held.

### Progress

After the last fault, a client sends every device and every store bag a transaction that it can meet. The seed fails unless:

- one such probe of each commits, unless it is for a device whose battery account is empty;
- every key has an outcome;
- no rule's attempts in the last minute, three or more, all ran out of time, or found a device unreachable whose account is not empty;
- nor did they all end with `budget` on a device that has spent under a tenth of a day's allowance by its meter (`held-back`);
- no node has stopped itself, except after a fault of its own disk.

The calm first lasts 2 s. If a probe has failed by then, or a lock, a pending part or a firing that could commit has
waited for 1.5 s, the seed is played again with 12 s of calm, and then with 120 s, which outlasts every time bound. Every
hundredth seed gets the 120 s at once.

### Rough seeds

Every 41st seed is rough. It plays one of the rough scenarios in one or two cells: up to 200 dampers in a cell, a rule that
reads or commands every room, a device that all rules share, a burst of changes, a power cut, or an outage of up to 15 minutes. The seed picks the size and the
radio. Two in five have far links, and one in four has a channel on which frames collide.

```sh
./rouse soak --rough --seeds 200     # only rough seeds; each takes a few seconds
./rouse soak --skip-rough            # all but the rough seeds
```

Every check must pass, the two time bounds among them. Each expected firing must also be served within 10 s, counted from the end of any
fault, or within 30 s where one moment brings work for the whole cell. A later reading may stand in for an earlier one. A rule on readings has five minutes more if one
of its devices has spent its ration by the time of the change, going by the hardware's last meter reading. Such a trial goes on until its last change is due. A rule with `at most every` must commit at least once.

### Rooms

```sh
./rouse soak --rooms --seeds 5000          # prints the story of each failing seed
./rouse soak --rooms --from 77 --out /tmp/room
```

These seeds try when rules fire and what they record. Each plays a minute or two of one room, with up to three rules, and then a calm in which every late reading
arrives. `RoomsTest` runs the first 200 in the build, or `-Drouse.rooms.seeds=N`. The generator is `org.rouse.simulation.rooms`.

| the seed picks | from |
|---|---|
| Rules | `rd`, `rd any`, `or`, `none`, `get` and `if` on three sensors, a button and two store bags, in one building or two. Variables, `when for`, `at most every`, and every priority. |
| The room | Changes 6 s apart or at any time, broken probes, and flicker beyond a sensor's memory. |
| Faults | Jams, power cuts, wipes and dead devices. Outages of gateways, leaders and all coordinators, and wrong dates. |
| An operator | Pauses a building, edits the site or the rule, or disables the rule. |

A seed must pass every check, which judge it by the room's truth. Each match that nothing hindered must
also commit, so a shard that only keeps records fails. `RoomTruthTest` tries the checks themselves on legal and illegal histories.

### Sites

```sh
./rouse soak --sites --seeds 1000
```

Each seed plays a minute of two sites, a clinic and three data centres. It cuts lines and whole sites' power, kills gateways, and kills, pauses, isolates, wipes or rolls back one room in each place.
Rules and clients put at other sites, and in one seed of four some clients lock `across sites`. Every check must pass, and but for those locks a line excuses nothing at a site. Each firing must also be served within 5 s, unless its own site or gateway could not serve in the 20 s before.
`SiteSoakTest` runs the first 24 in the build, or `-Drouse.sites.seeds=N`. The generator is `org.rouse.simulation.sites`.

### Extending it

The generator is the package `org.rouse.simulation.soak`.

| to try | add to |
|---|---|
| a kind of line | a list in `LineGenerator` |
| a kind of rule | `RuleGenerator.FAMILIES` |
| a rough scenario | `RoughWorkload`, with its largest size in `RoughTrial` |
| a column of the site | `RandomSite` |
| a fault | `FaultPlan` if a scenario can name it, else `ExtraFaults` or `OperatorActions` |

Any change to it gives old seeds new meanings. So a seed that found a bug is kept as a small scenario, as in `WaitingTest`
and `NoWakeReceiverTest`, and not as a number.

### Limits

- Rough seeds have no faults but their own. The others have no site of more than ten devices, no strings on devices, no `clock` that ticks a match on or off, and no run in which a key expires.
- An edit adds and removes only rules, points and devices that the checked rules do not name, and renames nothing. Other seeded tests cover the rest.
- The written scenario lacks the last two rows of faults, so replay a seed with `rouse soak`, not `rouse sim`.

`WideCommitFailoverTest` covers one large case: a leader and a gateway die for good while over 300 devices hold one
rule's locks, before the decision and just after it, with 3 and with 5 members.

### Other seeded tests

All run in the build, on the virtual clock.

| test | draws | more seeds |
|---|---|---|
| `FaultSearchTest` | Faults at single messages and log appends of small, contended workloads. | `rouse fault-search` |
| `RandomLinesTest` | Valid lines with reused names, `none`, `drop`, `if`, `else` and `then`, against a plain interpreter. | |
| `SeededLifeTest` | Growing and shrinking, wipes, old disks, restores and forced recoveries. It has no devices. | `-Dlives.count=N` |
| `KeysOnDiskTest` | New and repeated keys under power cuts, empty and old disks, slow syncs and loss. No key may run twice or change its answer. | `-Drouse.keys.seeds=N` |
| `EditsUnderFaultsTest` | Renames, swaps, moves, new keys, narrowed ranges and removals of devices in use, one on Modbus, under faults. It checks outputs against answers, and that no nonce seals two frames. | `-Drouse.edits.seeds=N` |
| `EditsUnderRulesTest` | Such edits under rules, holds and `then` stages, while a coordinator and a device fail. | `-Drouse.edits.seeds=N` |
| `SeededStartsTest` | Stages with timed holds in two buildings, on a radio that delays frames, with jams, power cuts, pauses and failovers at the commit. | `-Drouse.starts.seeds=N` |
| `SeededInterlocksTest` | Interlocks under random puts, holds, timed holds and stages, with sleeping devices, faults and an edit. | `-Drouse.interlocks.seeds=N` |
| `SeededSequencesTest` | Aggregates, loops, settings and rules that only watch, under faults, against a model of the last outputs. | `-Drouse.sequences.seeds=N` |
| `InterlockJudgeTest` | Small plants and transactions, against a model that tries every order of moves. | |
| `DailyRuleTest` | Clock rules, summer time, setbacks and failovers. | `-Drouse.daily.seeds=N` |
| `SkippedReadingsTest` | Rooms in which no report gets a credit, so that readings wait and are merged. | `-Drouse.rooms.seeds=N` |

## The sweeps for 0.4.0

| commit | seeds | failed | not traced |
|---|---|---|---|
| `f5ccb033` | 3,000 from 10100001 | 6 | `no-silent-miss` 10102468 is traced and not mended: `QueueTrigger.hasExpired` is always false for another building's device. |
| `cc4abc46` | 12,000 from 10103001 | 20 | `no-false-miss` 10105663, after a failover; `held-back` 10108042, 10112029 and 10113951; `battery-bound` 10104984 |
| `47ec65c3` | 3,000 rooms from 10200001 | 6 | All. In 10200513 `match-timing` looks wrong, and not the product. |
| the same | 2,500 of BACnet; 300 of sites | 0 | |
| `f2c0483b` | 7,000 from 10400001 | 5 | `no-silent-miss` 10400767, `no-match-forgotten` 10407169, `honest-doubt` 10400508, `no-progress` 10400377, `held-back` 10403127 |
| the same | 200 rough from 10500001 | 8 | `no-bag-blocked` 10500015, `shown-in-time` 10500111, and `slow-recovery` in 10500061, 65, 89, 169, 190 and 193 |

The other failures of the first two have entries of their own.

## The generators, in 0.5.0

Devices start on used flash, and some lose power as they write or erase it.
From 100,000,000 on, even seeds add slow and lossy gateways and slow
disks, also with `--plant`.

Ordinary seeds have at most ten devices. Every 29th has a slow log or a surge that lasts up to 25 s. Options select other generators:

| Option | Each seed has |
|---|---|
| `--rough` | A crowded cell, a burst of changes or a long outage. A rule that `plan` refuses may be late. Every 41st ordinary seed is rough, unless you pass `--skip-rough`. |
| `--rooms` | One room's readings under outages, to test when rules fire and what they record. |
| `--plant` | Loops, stages, proofs, holds, interlocks, settings, absent devices and `safety` commands on a few shared outputs in two buildings. Seeds from 400,000,000 on add site edits. |
| `--sites` | Two sites, a clinic and three data centres, with cut lines and power failures. |
| `--wired` | Up to six Modbus drives with various quirks, faults and manual overrides. |
| `--bacnet` | Up to three BACnet controllers, with operators and fire panels that take higher slots. |
| `--mqtt` | Valves behind Zigbee2MQTT and ChirpStack, which lose commands, hold up or resend reports, and restart. |

## Seeded tests that came later

`OutputFuzzTest` compares the shard's outputs and its judge with a plain model, through random commands, boots,
snapshots, renames and restores. `-Drouse.outputs.seeds=N` runs more seeds.

The `cases` package plays failures known from other building systems, the JavaSpaces transaction rules, and Hermitage's
isolation anomalies.

## A run in memory

```java
RunRecord record = Simulation.run(scenario, Protocol.WAKE_AWARE);
Report report = Verifier.verify(scenario, record);
```
