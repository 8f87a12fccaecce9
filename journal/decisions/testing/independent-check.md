# The independent check

**Problem.** Rouse and `rouse verify` share code and a reading of the promises, and the verifier takes the shards' word for what
clients were told. So `checks/independent` was written from the documentation and `--help`, without reading the source.

## Choices

| question | chosen | the other way, and why not |
|---|---|---|
| Which write did a read see? | Every value is written once: a stamp, or a counter's next number. | Rouse's tuple ids would do, but they are among the things under test. |
| Is there a serial order? | A cycle search over put, read, take and real time. An actuator's order comes from its own log. | Searching orders is exponential, and unique values make it needless. Not tried. |
| Did `applied` come before the act? | Read the devices' output to its end, and only then note the answer. | Comparing times needs a slack that would hide the fault. |
| What excuses a time bound? | Only all coordinators, all gateways or the cell's devices being away. | Excusing every fault would leave nothing to judge. Even outages restart many bounds, so a run ends with nodes dead for good. |
| How is a link cut? | A relay before each coordinator, and a cluster file for each node. It costs 0.5 to 0.8 of a core at the peak. | Packet filters cost nothing, but need root. Not tried. |
| In which order did a device take its holds? | Each such commit also puts a unique mark on that device. | A `release` line names neither its commit nor its priority. |
| Which commits must a backup have? | Those that its tuples, or their absence, prove; and all that those took from. | Counting tokens alone misses a command saved without its token. |
| Do the devices agree with the mirror? | A last transaction reads every tuple of a room, so the devices must vote. | A plain read shows only the mirror. |

## In detail

These details were noted while 0.4.0 was being built. The manual leaves them out.

### The independent check

`checks/independent/run` starts a real cluster, puts it under load, makes its nodes fail, and records all that clients and devices say.
It then judges that record against each promise; its list numbers them, and names the check of each. It needs
Linux and Python 3.10 or later, and `--clocks` needs libfaketime.

```sh
checks/independent/run                            # about three minutes; the last line is "N passed, N failed"
checks/independent/run --seed 7 --coordinators 5 --every-fault
checks/independent/run --long                     # about 15 minutes, with every lasting fault and long outage
checks/independent/run --drills --clocks          # about 15 minutes, with the drills and wrong clocks
checks/independent/run --upgrade-from ~/rouse-0.3.0/rouse --mixed
checks/independent/run --peak --seed 7            # about ten minutes; it needs 16 or more idle cores and 32 GiB
checks/independent/run --judge DIR/record.jsonl   # judge a kept record again
cd checks/independent && python3 -m unittest      # good and bad histories for each judge
```

It writes a site in which every tuple's value is unique, so a value tells who wrote it. Then it goes through these steps.

1. It starts coordinators, gateways and devices as processes, with a relay in each link to a coordinator.
2. It sets off rules at a steady rate. Some events come in bursts, and some readings change faster than their rule can fire.
   Some of those go to three actuators, in one building or in three.
3. Clients move tokens, raise counters, command actuators in stages, hold outputs as several owners, share a sensor's votes and
   raise alarms. They also race on `none`, send requests that must fail, ask again by key and reuse keys.
4. An administrator edits the site, reverses the rows of `points.csv`, rolls back, disables rules, replaces devices and takes backups.
5. Meanwhile **brief faults** strike, several at a time. Nodes are killed, paused, slowed and restarted, links are cut and delayed,
   and disks are wiped and rolled back. In a **blackout** all coordinators, or all gateways, are killed at once.
6. The **lasting faults** of the table below follow, one at a time.
7. It kills a minority of coordinators and a process of gateways, and lets everything settle without them.
8. It cuts all coordinators' power, asks for every key again, reads every bag, and has every device vouch for its own. It then reads
   history, health, holds and alarms, and restores the last backup.

Do not change the sources during a run, or restarted nodes will be of another build. The seed picks the requests and the faults. Their timing is real, so no two runs are alike.

| `--lasting` | what happens | `keeps-serving` counts from |
|---|---|---|
| `cut` | A leader loses every gateway, and keeps its followers. | 2 s into it |
| `slow` | A minority of coordinators, with a leader among them, runs for 10 ms in each 100. | 3 s into it |
| `rolling` | Each coordinator and then each gateway is restarted, by the steps of an upgrade. | its start |
| `bridge` | Two minorities are cut from each other, and one coordinator reaches both. | 3 s into it |
| `far` | A round trip between coordinators takes 100 ms. | 3 s into it |
| `starved` | All coordinators run for 35 ms in each 100. | Only the time bounds apply. |
| `starved-gateways` | All gateways run for 10 ms in each 100. Both time bounds apply. | 10 s after it, and a quarter of its length |
| `leave`, `leave-dead` | With five coordinators: the shards go to three replicas, one coordinator (alive or dead) is removed and added again on an empty disk, and they go back to five. | its start |
| `no-gateways`, `no-coordinators`, `no-majority` | All gateways are dead, all coordinators are dead, or no coordinator reaches another, for 75 s. | 10 s after it, and a quarter of its length for the backlog |
| `no-devices` | One process of devices is off for 75 s. | 10 s after it |

A run has the first three, for 15 s each. `--long` has all, and 40 s for those of no fixed length, which is longer than either time bound.

With `--clocks`, the date and time of coordinators and gateways are stepped among the brief faults, one node's or all at once, by between
2 hours back and 40 days ahead. They stay wrong through the lasting faults. Each error is whole hours, so the judge can still tell when a decision was made.

With `--drills`, two more buildings get requests and faults whose right answers these pages spell out. Each answer goes on record beside those that are allowed.

| when | drills |
|---|---|
| Again and again, during the brief faults | Requests past each limit, arithmetic, the order of lines, odd keys, lists, bad sites, roles and revoked tokens. A hold in a client's way, timed holds in two buildings, the life of an alarm, clients that race on an interlock, and edits that do harm. |
| One at a time, under load | A rule under a hold, a `safety` command over those that wait, an interlock kept and broken, a leader deposed at rest, a pump that hears late, a dead device's alarm, a stalled log, a harmful rollback, a dead detector, `rd any`, deadbands, a broken sensor, loops, a device out of service, too wide a round, a spent allowance, a rename and a wipe under a hold, a Modbus drive, a pause, a dead radio, rules on the clock (with `--clocks`), an actuator put back, a changed cell secret, a full radio, failing attempts, an overflow, a new building, a corrupt log, a silent coordinator, and secrets. |
| After the restore | Resuming, a restore with a dead valve, old disks on all coordinators, a forced recovery, and a flooded building. |

With `--upgrade-from`, the cluster and its devices start on an earlier release and are upgraded under load. The run then goes on as usual, and the promises are
judged over the whole record. From 0.3.0 the nodes go one at a time, and one process of devices keeps the old firmware.
With `--mixed`, every other node stays old until the brief faults are over. From 0.1.0 it takes the steps for that release. It cannot start on 0.2.0.
Three things that 0.1.0 did differently fail no run, if they happened before its processes were stopped:

- It could tell a client a reading that the sensor had already replaced, if no later line used that reading. This broke a promise of 0.1.0.
  The report counts such readings. One that the sensor never published still fails, and so does any stale reading of a rule.
- It kept no record of a missed match.
- Its holds had no owner, so any `release` at their priority ends them.

`--peak` has 14 buildings, 300 cells, 40,000 devices, 11,500 rules, 2,000 firings a second and five coordinators, at the full rate from its first second. It goes on until
every kind of brief fault has struck, blackouts included. It puts 50 gateways on each thread, which
leaves little to spare; `--gateways-a-process 25` spreads them further.

After a failure the check keeps the record, logs and disks, and prints the entries that prove each violation. It also prints how long
the simulated hardware took to sample each reading. If that is far above 20 ms, the machine was too busy to keep time.
A promise for which the run ended without evidence is reported as not judged, and fails the run too.

### What it does not see

- Jamming, slow disks, lost packets between nodes and torn writes. `kill -9` leaves the page cache, so a
  missing sync passes too. The simulation covers those.
- What a device has spent. It judges only whether a `budget` had a cause, and `rouse verify` reads the meters.
- Holds by rules, the stop of later stages behind a dropped hold, summer time, and a replacement unit that joins. A drill tries a few cases of its kind, and not all that faults could make of them.
- A commit that is decided while a bag is being listed, which happens only if the cluster never settled. The listing may show it or not.
- Which match a failed attempt was for. `no-silent-miss` counts them, and demands one after the start of each lost match.
- When a rule's part shows `applied`. It sees that for clients' parts only.
- Whether a leader began from a snapshot, and so keeps fewer outcomes. `stream-complete` fails any gap with under 4,096 after it,
  which is more than is promised.
- An event that its device never published.
- An event that is taken less than 3 s after it has expired. The check allows for the rule's deadline and for late timers.
- The order of the stream's outcomes, and of a rule's takes from a store bag.
- A key's answer after more than the length of the run.
- The moment of a decision is the coordinator's word. Device lines carry no time, so each counts from when it was read.
- Lock lines name no transaction, so the oldest lock is taken to end first, and a span ends at a boot.
- A kill may fall between a device's flash write and its line. One device's missing lines are excused for each kill.
- After a kill, devices count as away until their process keeps time again. A device's own timer may be 2 s late.
- A `none` that overlaps both the `put` and the `get` of a tuple is not placed in the order.

## What it found

No safety violation in any run. The first nine, of up to 28 cells, found two faults of progress:

- The last transaction, meant for safety, found a liveness fault. Healthy devices without a wake-up receiver were "not met in their
  window" for 30 s: 16 of 48 in the first run. After the gateway's scheduler changed it showed only when 19 in one cell were wanted
  at once (10 of 19), with `--seed 5 --buildings 14 --cells 28 --rooms 19 --firings 186 --seconds 50`.
- One `unreachable` abort at the head of 12 chained firings kept their rule idle for 55 s. That is within the documented pacing, so
  no promise failed; it showed as a slow settling.

## Can it fail?

Each promise has a bad history in the unit tests. When it had 20 promises, it was also run once with all three disks rolled back at the same time, which no promise covers. 14 of them
failed, each with its evidence.

## A wrong guess

In the first run a device process "exited by itself with 129". That was the check's own doing: the process was paused when the shell
that had started the check exited, and was sent SIGHUP. Nodes now get sessions of their own.

## At the peak

One run a row, on 16 virtual cores of an AMD EPYC whose other 16 were busy. The cluster and the check use nearly all 16.

| seed | product | setup | result |
|---|---|---|---|
| 101 | 7586db9 | Every cell spans buildings; full load from the first second; 2 GiB and G1; devices without the optimising compiler | An election storm: terms of 20 to 45 within 90 s, and 3 to 30 aborts for each commit. Stopped by hand. |
| 102 | 97ad93f | A tenth of the cells span; the load rises for 15 s; blackouts | The full rate until all gateways and then all coordinators were killed. Then the same storm: no moment with all 14 leaders in 30 s, and 816 parts past their bound. Stopped by hand. |
| 103 | ded6e78 | No blackouts | No violation, but the check stopped at its last step, as the backup's format had changed. |
| 104 | 4a5d6a5 | | 29 of 30. `action-bound` was the check's fault; see below. |
| 105 | 9ea55d5 | | 32 of 32, at 2,015 firings a second. |
| 106 | 368e799 | | 32 of 32, at 1,969. |
| 107 | ae70e5c | Blackouts | 29 of 32. No storm: it caught up at 3,000 firings a second. But a valid token got 401 for 70 ms, as a wiped coordinator began to answer, so three keys got no outcome. Eleven wipes of an idle cluster did not repeat that. |
| 108 | f627524 | No blackouts | 32 of 32, at 2,011. |
| 109 | 98ca9a9 | Blackouts, after the 401 was mended in 6bc3981 | 32 of 32, at 1,937. |
| 131 | ea6943b | Blackouts; from here on, with crowds | 32 of 32, at 1,908. |
| 132 | ea6943b | No blackouts | 32 of 32, at 2,026. |
| 134 | 8fa5057 | Blackouts | 32 of 32, at 1,915. |
| 135 | 8fa5057 | No blackouts | 32 of 32, at 2,046. |

In the storm, thread dumps showed a new leader beginning its whole backlog of firings in one turn, on a thread that other shards
share. It then misses its heartbeats, and the next leader inherits a larger backlog. The product changed before run 107.

Small runs with `--coordinators 5 --every-fault` passed 32 of 32 too: seed 133 at ea6943b, and 136 at 8fa5057.

## Crowds

Until run 131 every rule counted in its own building. Now two rules of each plant count in another, one of them with an `else`, and
get bursts of 2 to 8 events, 10 to 60 ms apart. `serial-order` also puts each firing after that of the event before it. The device's own
log would not do: it could give its events up in order while the counter saw them swapped.

Each peak run had 1,600 to 2,007 such firings, and four in five of their events came before the last one was decided. In the small
run, chaining them (ea6943b) took their median wait from 205 ms to 100 ms, on seeds 1 and 2.

Some presses are never published, and no promise covers them. In runs 131 to 136 all but four had not been sampled, as happens while a
device is off. Those four were typed in the last 0.1 s before their process was seen to be dead.

## Faults that last

The first faults were over in 6 s, so a cluster that merely waited one out kept both time bounds. Faults of 40 s and outages of 75 s now
follow them, and `keeps-serving` demands commits *during* a cut or a slow node. They run one at a time, so that a failure names its cause.

| question | chosen | the other way, and why not |
|---|---|---|
| Was a match dropped in silence? | Count: each lost match needs a failed attempt of its own, decided after it began. | An abort has no tuples, and its `detail` is prose that may change. |
| Is a `missed` true? | A rule has no more of them than samples that did not fire it. | Without it, a shard that called everything `missed` would pass. |
| How stale was a shared vote? | From the sensor's next `sample` line to the decision. | The time of typing is too early while a process is paused. |
| How is a node slowed? | SIGSTOP and SIGCONT, ten times a second. | Control groups need root. A slow disk needs a library loaded into Java, and is left to the simulation. |
| What has a battery spent? | Not judged; only whether a `budget` had a cause. | Time under lock is no bound, as a locked device may sleep. |

An `offer` line now counts as a lock. Before, its `unlock` ended the oldest other lock early, so `locks-end` was too kind.

The first runs found these. None was a starved machine: samples were printed within 17 ms at p99 in each.

| promise | what happened |
|---|---|
| `recovers` | After an upgrade from 0.1.0, each new leader of one building stopped on a repeated tuple, until no majority was left. Mended in 8ab49289. |
| `valid-at-decision`, `fresh-votes` | A client that bound a reading, and used it in no later line, was told a value that the sensor had replaced up to 4.7 s before. 0.1.0 does it too. The older workload always fed the value to an `if`. Mended in d4cdf12d. |
| `highest-hold-wins` | A hold from 0.1.0 was ended by another owner's hold of 200 ms. Mended in e2e6ecb4. |
| `missed-is-true` | A rule committed an event of another building 6 ms before its leader died, and the next leader recorded that event as `missed`. Mended in 2c52ab12. |
| `recovers` | After long outages, healthy rules were paced with `budget` for minutes, one of them without a single failed attempt. Mended in 9918545e. |
| `true-spare` | While a leader was moved, the status said that no coordinator could fail, and that all five were safe to restart. Mended in b28edf42. |
| `fresh-votes` | A partition held an offer for 3.7 s between gateway and leader. That time was not in its age, so the rule committed on it. Mended in 8844fdb4. |
| `enough-commits` | Clients that read one sensor and commanded dead actuators were then refused that sensor for 15 minutes. Mended in 1d16d400. |

One alarm was false. Two cells stayed unserved after their devices came back, until their gateways were restarted. The sources had been
rebuilt in mid-run, across a change to the radio's interface, so new devices met old gateways. On one build, 15 such outages did not repeat it.

## Values that change during the vote

A commit may bring its actuators a newer reading than they voted on. So each plant has two more rules, which send a reading to three actuators: in
one building, and in three. Their readings change six times in a row, 5 to 80 ms or 0.2 to 0.8 s apart. `sent-values-arrive` compares each actuator's
own log with the *readings* that the commits record, not with their commands.

In a run of CI's size, 118 of 349 such firings committed a reading that was sensed after they began, so the path is well used. With firmware that
was made to ignore the newer value, the judge found 74 violations in 118 firings. `exactly-its-part` and `act-only-after-commit` failed too.

## The runs for 0.4.0

The check gained rows P118 to P132. Their load is in drills on the two extra buildings, since a new kind of request in the main load would change what every seed draws.
Three have judges of their own, as their right answer depends on timing: `held-together`, `alarms-have-one-truth` and `stale-votes-are-told`. `ended-holds-are-told`, and the holder in each answer, are judged on the main load.

One run a row, on 7 cores that were shared, at load averages of 45 to 118. "Small" is `--cells 4 --firings 6`. No run missed the bound on actions or on locks.

| product | options | result |
|---|---|---|
| a7940f48 | As in `.ci/run`, seed 1 | 44 passed |
| a7940f48 | Small, `--seed 61001 --seconds 60 --clients 6 --lasting`, ten of the new drills | 57 passed |
| The derived match, just before bbaf5cf7 | Small, `--seed 61002 --seconds 45 --clients 12 --upgrade-from` 0.3.0 `--mixed` | 42 passed, 3 failed: `missed-is-true`, `same-answer`, `true-history` |
| 6a551d73 | Small, `--seed 61003 --seconds 70 --clients 8 --drills --clocks` | 93 passed, 2 failed: `missed-is-true`, `doubt-is-told` |
| With the first try at a mend | Small, `--seed 61004 --seconds 15 --clients 6 --lasting --drills dead-detector stalled-log missed-alarm-line` | 49 passed, 1 failed: `missed-is-true` |
| The same | As in `.ci/run`, seed 1 | 44 passed, 1 failed: `missed-is-true` |
| With the mend, before it became 1ef7b0d8 | As in `.ci/run`, seed 1 | 45 passed |
| The same | Seed 61002 as above | 45 passed |
| 1ef7b0d8 | Small, `--seed 61005 --seconds 60 --clients 8 --clocks --lasting`, seven of the new drills | 55 passed |
| 1ef7b0d8 | Small, `--seed 61006 --coordinators 5 --every-fault --seconds 40 --clients 12` | 44 passed, 1 failed: `keeps-serving` |
| 1ef7b0d8 | The same again, to tell a starved host from a fault | 45 passed |
| 0.3.0, to see the new drills fail | Small, `--seed 61007 --seconds 3 --no-blackouts --clients 4 --lasting --drills rule-under-a-hold late-pump harm-by-consent missed-alarm-line` | 46 passed, 5 failed: `whole-in-the-plant`, `held-together`, `harmful-edit-is-refused`, `missed-alarm-is-raised`, `drills-finish` |

At `6dc51239`, on 32 idle cores, `--peak --blackouts --seed 62001` passed 45 of 45, with 39 faults and 1,978 firings a second. Its record was judged twice: the first time was stopped,
since `blind_times` went through every stimulus for each rule, and had run for over nine minutes.

- In the first run of seed 61006, 23 of 29 presses were in time under `cut`, and 17 of 26 under `slow`. Two more clusters and a compiler shared its cores, and 1,925 firings aborted for a change of leader.
  With one compiler and, briefly, one other cluster beside it, that was 96. So want of processor time is the likely cause. Rules with `then` waited up to 25 s, which was not traced, and the first run stays failed.
- Each failure of `missed-is-true` was [restore-doubts-far-rules](../../mended-bugs/backups-and-recovery/restore-doubts-far-rules.md).
- `same-answer` and `true-history` failed because a coordinator of 0.3.0 does not show a hold's priority, owner and length. Across an upgrade one side may now lack those three. Where both have them they must agree.
- `doubt-is-told` failed because the drill let the second detector see smoke a moment after the first had voted. A gateway answers for a device for a second after it has heard it, so the match went on, and the manual did not say so.
  It does now, and the drill waits 3 s. The shard's code was read for that cause, and the drill then passed; the first second was not tried again.
- The first `stalled-log` caught a commit inside only one of its three stalls, as all its readers were already waiting when the others began. They now rest between requests.

The judges of doubt were reviewed against the policy, and were too lenient in three ways, each of which now has a bad history in the tests. A flagged commit excused a plain repeat of itself. A doubtful miss could name nobody, or come before its cause.
A false `repeat` alarm passed. They still count blind times for each rule, and do not pair a doubtful miss with its own one.

### Interlocks, rest and overload

Rows P133 to P155 and their drills were written from the manual. The shard's code was read afterwards, and that led to [three faults](../../mended-bugs/holds-and-stages/interlock-broken-without-a-commit.md) which no drill had found.
A pump and its valve have a process each, so that either can lose power. Both append to one file, which orders their moves with no slack of time.

One run a row, on 10 shared cores, at load averages of 55 to 120. "New" are the drills on interlocks, `safety-stands` and `resting-leader`.

| product | options | result |
|---|---|---|
| 3fbc6a70 | Small, `--seed 71001 --seconds 45 --clients 6 --lasting`, six new drills | 52 passed, 1 failed: `drills-finish` |
| With the breaker and the mended interlocks | As in `.ci/run` | 45 passed |
| The same | Small, `--seed 71002 --seconds 45 --clients 6 --lasting --drills` | 99 passed, 1 failed: `hopeless-round-wakes-nobody` |
| The same | Small, `--seed 71003 --seconds 30 --clients 6 --lasting --upgrade-from` 0.3.0 `--mixed`, all seven new drills | 55 passed |
| With credits too | As in `.ci/run` | 45 passed |
| The same | `--seed 71004 --seconds 3 --no-blackouts --cells 4 --firings 30 --clients 4 --lasting starved --lasting-seconds 30` | 45 passed; no reading was skipped |
| 6f41b36b | As in `.ci/run` | 45 passed |
| 6f41b36b | Small, `--seed 71005 --seconds 30 --clients 6 --lasting`, four new drills, `out-of-service` and `wide-round` | 55 passed, 1 failed |
| 6f41b36b | As seed 71004, with `--seed 71006 --cells 12 --firings 120 --lasting-seconds 25`, and `STARVED_SHARE` lowered to 0.06 | 44 passed, 1 failed: `enough-commits` |
| 1ab44b2d | As in `.ci/run` | 45 passed |
| 38102dee, merged with the changes for the worst radio links | As in `.ci/run` | 45 passed |
| 20e347ad | `--peak --blackouts --seed 72001`, on 16 cores, three of them shared | 38 passed, 7 failed. `valid-at-decision` found [a wrong commit](../../mended-bugs/matches-and-time/vote-on-a-skipped-reading.md). The others are lateness: `action-bound`, `long-hold-lasts`, `rejoins-in-time`, `keeps-serving`, `enough-commits` and `recovers`. |
| 3a615dc8 | `--peak --blackouts --seed 72002`, on 32 cores, six of them shared | 43 passed, 2 failed: [`budget-is-earned` and `rejoins-in-time`](../../open-bugs/peak-faults-hold-a-rule-back.md) |
| a9673025 | As in `.ci/run` | 45 passed |
| a9673025 | `--peak --blackouts --seed 72003`, on 32 idle cores | 45 passed. Nothing had been changed for the two failures above. |

Two more never began, for a mistyped drill and a missing build.

- With seed 71001, three drills asked for a deadline past the API's limit. And `resting-leader` cut off a mere follower, as the lead had moved during the rest. It now waits for a leader that stays, which was then replaced in 0.4 s.
- With seed 71002, `wide-round` got `unreachable` where it expects `deadline`, and woke nobody. It came 0.1 s after an edit, with a deadline of 50 ms, so the cell probably had no session. Its words were not kept. The drill now waits for a commit in that cell first.
- With seed 71005, `locks-end` failed. A smoke sensor took a lock of its own 31 s after its last reading, in the last 20 ms before the check stopped reading the devices. Its next line was the `unlock`.
  The record now ends at a moment with no lock, and the run fails if none comes in 30 s.
- Seed 71006 had 151 records of `may_have_missed`, and `skipped` in all three buildings. No event or `safety` match was lost in silence. 11 of 14 `consult` requests committed, where 80% are demanded; the coordinators had 6% of their time, and the run stays failed.

`no-silent-miss` and `missed-is-true` now accept a summary, but only under the building's alarm, for a rule whose readings may be skipped, and for matches of the 25 s before it.

### The audit and trends

Every other request now has a reason, chosen by its stamp so that no seed draws anything else. Only a leader's copy of the audit can be read, so one key is looked up twice a second throughout.
The whole audit is read after the last power cut, and again after the restore. The trends of the busy rooms and plants are read once. That adds about a second.

One run a row, on 4 shared cores, at load averages of 105 to 145. "Wipes" is small, with `--seed 73102 --seconds 30 --every-fault --blackouts --clients 8 --lasting`.

| product | options | result |
|---|---|---|
| d80d8665 | As in `.ci/run`, `--seed 73101` | 46 passed, 3 failed: [`audit-lasts`](../../mended-bugs/alarms-and-records/audit-lacks-failures.md), [`trends-are-whole`](../../mended-bugs/holds-and-stages/power-cut-hides-commands.md), `true-trends` |
| d80d8665 | Wipes | 46 passed, and the same 3 failed |
| 774c4e4d with both mended | As in `.ci/run`, `--seed 73101` | 49 passed |
| The same | Small, `--seed 73103 --seconds 25 --clients 6 --lasting cut --upgrade-from` 0.3.0 `--mixed` | 49 passed |
| f6d5b742 with both mended | Wipes | 48 passed, 1 failed: `true-trends` |
| The same | As in `.ci/run` | Stopped within seconds, to mend that |
| 66585ec6 with all three mended | As in `.ci/run` | 48 passed, 1 failed: `rejoins-in-time` |
| The same | Wipes | 48 passed, 1 failed: `rejoins-in-time` |
| a09b9e7c | As in `.ci/run`, with no second cluster, to tell a starved host from a fault | 49 passed |

- In the first two runs `true-trends` was wrong. It wanted the least and greatest of skipped readings in order of time, which the manual does not promise. Both must still be real readings.
- Its third failure was true. An output that had not changed lacked its mark `carried` after a gap, so it looked commanded twice. That had come with 48b967b1.
- In the two runs that failed `rejoins-in-time`, a member had not rejoined after 5.8, 6.1 and 7.9 s. They ran at once, beside a compiler and the shard's tests. Want of processor time is the likely cause; it was not traced, and they stay failed.

## The runs for 0.3.0

Every run that was made to check the promises, in order, on a busy machine. CI stands for `--seconds 25 --cells 4 --firings 6 --clients 12`. Some of the commits have since been rebased.

### While the fixes were being made

| product | options | cores | result |
|---|---|---|---|
| c80cd836 | CI | 4 | 44 passed, 0 failed |
| 433be432 | `--seed 9102 --coordinators 5 --upgrade-from 0.2.0/rouse` | 4 | 44 passed, 0 failed |
| c4c197fd | `--seed 11 --seconds 40 --cells 4 --firings 6 --clients 12 --drills --clocks --lasting` | 4 | 76 passed, 6 failed: `drills-finish`, `dead-radio-shows`, `once-a-day`, `full-radio-sheds`, `waste-is-paced`, `lost-log-halts` |
| c80cd836 | `--seed 9103 --coordinators 5 --long --every-fault` | 4 | stopped by mistake; its record gave 20 passed, 7 failed, 17 not judged |
| bf09340b | `--seconds 3 --cells 4 --firings 2 --clients 2 --lasting --drills full-radio waste flood` | 2 | 48 passed, 1 failed: `waste-is-paced` |
| bf09340b | CI | 2 | 44 passed, 0 failed |
| bf09340b | CI | 2 | 44 passed, 0 failed |
| bf09340b | CI | 2 | 44 passed, 0 failed |
| bf09340b | CI | 2 | 44 passed, 0 failed |
| 1a84005a | CI | 2 | 44 passed, 0 failed |
| 1a84005a | `CI --seed 2` | 2 | 43 passed, 1 failed: `enough-commits` |
| 1a84005a | `--seed 12 --cells 4 --firings 6 --clients 12 --seconds 40 --upgrade-from 0.2.0/rouse --mixed --clocks` | 2 | 42 passed, 1 failed, 1 not judged: `recovers` |
| 88e5a7bb | CI | 4 | 44 passed, 0 failed |
| 88e5a7bb | `--seconds 3 --cells 4 --firings 2 --clients 2 --lasting --clocks --drills dead-radio date-and-time waste lost-log pause wired renamed-and-wiped` | 4 | 52 passed, 2 failed: `waste-is-paced`, `lost-log-halts` |
| 1a84005a | `--seed 9103 --coordinators 5 --long --every-fault` | 4 | 39 passed, 5 failed: `action-bound`, `locks-end`, `rejoins-in-time`, `rules-resume`, `recovers` |
| 88e5a7bb | `--seed 9103 --coordinators 5 --seconds 3 --lasting starved-gateways --lasting-seconds 40` | 4 | 42 passed, 2 failed: `action-bound`, `locks-end` |
| 05f5d082 | CI | 4 | 44 passed, 0 failed |
| 05f5d082 | `--seed 9102 --coordinators 5 --upgrade-from 0.1.0/rouse` | 4 | 25 passed, 2 failed, 17 not judged: `enough-commits`, `recovers` |
| 05f5d082 | CI | 4 | 44 passed, 0 failed |
| 05f5d082 | `--seed 9103 --cells 4 --firings 6 --clients 12 --seconds 3 --lasting starved-gateways --lasting-seconds 40` | 2 | 41 passed, 3 failed: `action-bound`, `parts-told-in-time`, `locks-end` |
| 05f5d082 | CI | 2 | 44 passed, 0 failed |
| 8fa6cef2 | `--seconds 8 --cells 4 --firings 6 --clients 12 --lasting cut --upgrade-from 0.1.0/rouse` | 4 | 44 passed, 0 failed |
| e775764c | CI | 4 | 44 passed, 0 failed |

The failures of `full-radio-sheds` and `drills-finish`, the first of `waste-is-paced`, and the run from 0.1.0 that was cut short were mistakes of the check.

### With the fixes merged

| product | options | cores | result |
|---|---|---|---|
| f7974ce2 | CI | 2 | 44 passed, 0 failed |
| 34216081 | CI | 2 | 44 passed, 0 failed |
| f7974ce2 | `--seed 21 CI --drills --clocks --lasting` | 2 | 76 passed, 2 failed, 1 not judged: `recovers`, `loops-are-throttled` |
| 34216081 | CI | 2 | 44 passed, 0 failed |
| 34216081 | CI | 2 | 44 passed, 0 failed |
| 7c5f7f8e | `--seed 12 --cells 4 --firings 6 --clients 12 --seconds 40 --upgrade-from 0.2.0/rouse --mixed --clocks` | 2 | 43 passed, 1 failed: `long-hold-lasts` |
| f7974ce2 | `--seed 20271 --coordinators 5 --long --every-fault` | 4 | 25 passed, 2 failed, 17 not judged: `action-bound`, `recovers` |
| 7c5f7f8e | `--seed 9102 --cells 4 --firings 6 --clients 12 --seconds 25 --upgrade-from 0.1.0/rouse` | 2 | 44 passed, 0 failed |
| e115e5a0 | `--seed 20271 --coordinators 5 --seconds 3 --lasting leave leave-dead` | 4 | 26 passed, 1 failed, 17 not judged: `recovers` |
| 10a9824a | CI | 2 | 43 passed, 1 failed: `keeps-serving` |
| 44c3d9d8 | `--seed 9103 --coordinators 5 --seconds 3 --lasting starved-gateways leave-dead --lasting-seconds 40` | 4 | 44 passed, 0 failed |
| 84499219 | `--seed 21 CI --drills --clocks --lasting` | 2 | 81 passed, 1 failed: `rejoins-in-time` |
| 2137ae01 | `--seconds 3 --cells 4 --firings 2 --clients 2 --lasting --drills waste loops` | 4 | 48 passed, 0 failed |
| c14569b8 | CI | 2 | 44 passed, 0 failed |
| 2137ae01 | CI | 4 | 44 passed, 0 failed |
| 2137ae01 | CI | 2 | 44 passed, 0 failed |
| 2137ae01 | `--seed 9102 CI --upgrade-from 0.2.0/rouse` | 2 | 43 passed, 1 failed: `rejoins-in-time` |
| dfcc0ddf | CI | 4 | 44 passed, 0 failed |
| b2131551 | `--seed 9103 --coordinators 5 --long --every-fault` | 8 | 43 passed, 1 failed: `recovers` |
| b2131551 | CI | 32 | 44 passed, 0 failed |
| 1be6774a | `--peak --blackouts --seed 9201` | 32, idle | 38 passed, 6 failed: `action-bound`, `locks-end`, `missed-is-true`, `keeps-serving`, `enough-commits`, `recovers` |

| failure | cause |
|---|---|
| `recovers`, with `--clocks` | A backup from a clock that was ahead was refused. That is fixed, and the later runs with `--clocks` restored theirs. |
| `loops-are-throttled` | A build shared the two cores, and the loop made only 28 turns in the drill's 5 s, too few to be throttled. The drill is unchanged. |
| `long-hold-lasts` | [hold-ends-early-in-an-upgrade](../../mended-bugs/upgrades/hold-ends-early-in-an-upgrade.md). |
| `action-bound` | Starved gateways, before their fix. The run after that fix passed. |
| `recovers`, with `leave` | [removed-node-is-never-told](../../mended-bugs/replication-and-overload/removed-node-is-never-told.md). It cut both runs short. |
| `recovers`, with seed 9103 | One rule fired 110 s after its last reading, and the check waits 100 s. Clients had spent its sensor's allowance 43 times over, so the ration's pause is the likely cause. The check is unchanged. |
| Six at the peak | [gateway-overload](../../open-bugs/gateway-overload.md) and [edited-rule-gets-a-false-missed](../../mended-bugs/site-edits/edited-rule-gets-a-false-missed.md). |
| `keeps-serving` | In the rolling restart, 207 of 249 presses were in time. All coordinators were short of processor time, and kept handing buildings over. Why that run was slower than the others on two cores is not established. |
| `rejoins-in-time` | [rejoin-by-snapshots-is-slow](../../open-bugs/rejoin-by-snapshots-is-slow.md). |

### By the testers, at c15a6e43

| options | cores | result |
|---|---|---|
| `--peak --blackouts --seed 9201` | 32, shared towards its end | 35 passed, 9 failed: the bounds, service and `recovers` as before, `rejoins-in-time`, and three single entries from while it was unsettled |
| `--seed 31001 --seconds 50 --cells 4 --firings 6 --clients 12 --drills --clocks` | 3 | 80 passed, 2 failed: `loops-are-throttled`, `lines-in-order` |
| `--seed 31002 --coordinators 5 --long --every-fault --cells 4 --firings 8 --clients 12` | 3 | 24 passed, 3 failed, 17 not judged: `recovers`, `keeps-serving`, `rules-resume` |
| `--seed 31003 --cells 4 --firings 8 --clients 12 --seconds 50 --upgrade-from 0.2.0/rouse --mixed` | 3 | 44 passed |
| `--seed 31004 --cells 6 --firings 12 --clients 16 --seconds 100 --clocks --every-fault` | 3 | 44 passed |
| `--seed 31005 --coordinators 5 --seconds 15 --cells 4 --firings 8 --clients 12 --no-blackouts --lasting leave-dead` | 6 | 44 passed |
| `--seed 31006 --coordinators 5 --seconds 10 --cells 4 --firings 8 --clients 12 --no-blackouts --lasting no-coordinators` | 6 | 44 passed |

| failure | cause |
|---|---|
| `loops-are-throttled` | [failover-unthrottles-a-loop](../../mended-bugs/transactions/failover-unthrottles-a-loop.md). |
| `lines-in-order` | By reading, the drill: it made a plain read of another building's bag straight after the commit, and plain reads are outside the serial order. It now first demands that a transaction finds the taken tuples gone, and then makes the same read. |
| `recovers`, with seed 31002 | [removed-node-is-never-told](../../mended-bugs/replication-and-overload/removed-node-is-never-told.md), which cut the run short. |
| `keeps-serving`, `rules-resume` | After a power cut of all, five coordinators on three cores handed their buildings round for 27 s. The same outage passed on six cores. |

Two testers also ran loads and checkers of their own. One sent bursts of 200 requests to 384 devices, in three runs with up to 11 faults. The other sent 16,000 keys in two runs, under kills, pauses, cuts and wipes, and
compared answers, bags, history, streams and MQTT. All five passed, though one checker crashed before its last comparison of alarms. Scripts of single cases broke promises 39 times, and each has its file here.

No run judged P13, P86 or P89 from 0.1.0, and the core's runs judged P10, P15, P23, P39, P74, P81, P83, P94 and P97 only in part.

### After their finds were mended

Runs of the fixes' authors are in each bug's file.

| product | options | cores | result |
|---|---|---|---|
| bab7aac3 | `--seed 12 --cells 4 --firings 6 --clients 12 --seconds 40 --upgrade-from 0.2.0/rouse --mixed --clocks` | 4, with three other clusters | 39 passed, 5 failed: `action-bound`, `locks-end`, `keeps-serving`, `enough-commits`, `recovers` |
| bab7aac3 | `--seed 9103 --coordinators 5 --long --every-fault` | the same | stopped before it was judged; it had not settled |
| c3fe7f7b | `--upgrade-from 0.2.0/rouse --mixed --cells 4 --firings 6 --clients 12 --seconds 30` | 4 | 44 passed |
| c3fe7f7b | the same, with `--seed 2 --lasting no-devices no-gateways` | 4 | 44 passed |
| 5ef612d0 | `--seed 32001 --seconds 50 --cells 4 --firings 6 --clients 12 --drills --clocks` | 6 | 82 passed |
| a0667c2b | `--seed 32002 --seconds 30 --cells 4 --firings 6 --clients 12 --lasting starved-gateways --lasting-seconds 40` | 6 | 42 passed, 2 failed: `no-match-forgotten`, `recovers` |
| 48cc0bc0 | CI | 16, shared | 44 passed |
| 6cb75639 | `--seed 9103 --coordinators 5 --long --every-fault` | 8, shared | 42 passed, 2 failed: `no-match-forgotten`, `recovers` |
| a6698c85 | `--peak --blackouts --seed 9201` | 32, three of them shared | 39 passed, 5 failed: `no-match-forgotten`, `recovers`, `true-history`, `locks-end`, `rejoins-in-time` |

| failure | cause |
|---|---|
| Five with seed 12 | Probably the crowded cores. It has not been run again. |
| `no-match-forgotten`, `recovers` | [else-locks-its-rule-out](../../mended-bugs/batteries/else-locks-its-rule-out.md), in each case that was read. |
| `true-history`, `locks-end` | Probably the same, as that rule began to commit again in the run's last 15 s. The first commits that the history lacks were decided just after its reading began, and the three locks were taken 7 s before the record ends, during the restore. |
| `rejoins-in-time` | [rejoin-by-snapshots-is-slow](../../open-bugs/rejoin-by-snapshots-is-slow.md), four times. |

### By new testers, at 24821e2e

A tester who wrote no product code made these runs on six cores.

| options | result |
|---|---|
| `--seed 41001 --every-fault --clocks --drills` | 81 passed, 1 failed: `once-a-day` |
| `--seed 41002 --coordinators 5 --long --every-fault --cells 6 --firings 10 --clients 16` | 42 passed, 2 failed: `no-match-forgotten`, `recovers` |
| `--seed 41003 --upgrade-from 0.2.0/rouse --mixed --seconds 50 --cells 6 --firings 10 --clients 16` | 42 passed, 2 failed: `action-bound`, `keeps-serving` |
| the same again | 43 passed, 1 failed: `keeps-serving` |
| the same with `--seed 41004`, and without `--mixed` | 44 passed |

| failure | cause |
|---|---|
| `once-a-day` | [daily-rule-fires-twice-after-a-fast-clock](../../mended-bugs/matches-and-time/daily-rule-fires-twice-after-a-fast-clock.md) |
| `no-match-forgotten`, `recovers` | [else-locks-its-rule-out](../../mended-bugs/batteries/else-locks-its-rule-out.md) |
| With seed 41003 | The check's own fault, traced in the first run. It restarted devices on new firmware under a gateway of 0.2.0, which the upgrade's steps forbid. They now get it after the last gateway. A second reader found every verdict as strict, but `--mixed` no longer has new firmware during its brief faults. |

Loads and checkers of the testers' own passed too: four runs of matches and requests under kills, pauses and blackouts, two random runs on wired equipment (2,900 transactions), two under changes of members and disk errors (4,267 commits),
63 backups under load, and six forced recoveries. No run judged P13, P50, P57, P58, P86, P95, P96 or P101 to P104 against a record of its own. Scripts of single cases broke promises 33 times, and each has its file here.

### After those finds were mended

| product | options | cores | result |
|---|---|---|---|
| 279ee4d1 | seed 32002, as above | 3 | 44 passed |
| 9ed8f613 | seed 41003, as above | 8, shared | 44 passed |
| 9ed8f613 | `--seed 9103 --coordinators 5 --long --every-fault` | 4, shared | 42 passed, 2 failed: `rules-resume`, `recovers` |
| before 02252ff4 | a small run with seed 32101 | 3, crowded | 42 passed, 2 failed: `rejoins-in-time`, `keeps-serving` |
| with 02252ff4 | the same | 3 | 44 passed |
| 930cd4c3 | `--peak --blackouts --seed 9201` | 32, six of them shared | 44 passed, at 1,983 firings a second |
| 930cd4c3 | `--peak --blackouts --seed 9202` | 16, with the other 16 overloaded | 34 passed, 10 failed, at 591 firings a second: `explicit-result`, `exactly-its-part`, `action-bound`, `locks-end`, `no-match-forgotten`, `then-order`, `true-history`, `keeps-serving`, `enough-commits`, `recovers` |
| 6e74580d | `--seed 9103 --coordinators 5 --long --every-fault` | 6, shared | 42 passed, 2 failed: `keeps-serving`, `rules-resume` |

The run on 16 cores is [gateway-overload](../../open-bugs/gateway-overload.md). Its samples were 426 ms late at p99, and it never settled.

In the second long run the cluster settled. It served 345 of 410 presses in time on far links, and 81 of 92 after `no-coordinators`, and three rules took over 15 s after starved gateways. Those were not traced.

The first long run's failures are [far-device-locks-its-rule-out](../../mended-bugs/batteries/far-device-locks-its-rule-out.md). For those of seed 32101, see [gateway-overload](../../open-bugs/gateway-overload.md).

### The two peak runs on 16 cores

The second was `--peak --blackouts --seed 9301` at e1e4aa4f, on 16 cores of its own. It committed 566 firings a second, and its samples were 135 ms late at p99. 29 checks passed, 10 failed and 5 were not judged.
It did not settle, and was cut short when leaders took over 30 s to return from the last power cut. Every case of a promise of safety in both records was then dated by a script.

| seed | promise | cases | when |
|---|---|---|---|
| 9202 | `exactly-its-part` | 838 | All are parts that no device had printed, of commits decided 2 to 6 s after the last line that was read from any device. |
| 9202 | `then-order` | 2 | One commit, among those. |
| 9202 | `true-history` | 1,260 commits in 11 buildings | Each was decided after the reading of history began, and after the newest commit that it listed. |
| 9301 | `exactly-its-part` | 184 | All are parts not yet applied, of commits of the record's last 3.1 s. |
| 9301 | `then-order` | 148 | All are stages still owed, of commits from the 2 s before the last power cut or the 8 s in which leaders came back. The run ended there. |
| 9301 | `act-only-after-commit` | 836 | All are from the last 2.7 s, and the streams had yet to bring their 319 commits. |

For the last row the coordinators were started again on their disks, with no gateway. 830 of the changes had their commit's receipt in its bag. The other six were of rules that put it after `then`, and their presses had been taken.
So all of it was work that had not ended. The check is unchanged, and both runs stay failed.

### The last runs for 0.3.0

| product | options | cores | result |
|---|---|---|---|
| 3b896ae9 | `--seed 52001 --every-fault --drills --clocks` | 6, shared | 81 passed, 1 failed: `rejoins-in-time`, at 6.2 s |
| 3b896ae9 | `--seed 52002 --upgrade-from` 0.2.0 `--mixed` | 6, shared | 44 passed |
| 3b896ae9 | `--seed 52003 --coordinators 5 --long --every-fault --cells 6 --firings 10 --clients 16` | 6, shared | 41 passed, 3 failed: `no-match-forgotten`, `rules-resume`, `recovers` |
| e08dbed0 | `--seed 9104 --coordinators 5 --long --every-fault` | 6, shared | 43 passed, 1 failed: `recovers` |
| e22e56a4 | `--peak --blackouts --seed 9302` | 30, some shared with builds | 41 passed, 3 failed, at 1,901 firings a second: `no-match-forgotten`, `recovers`, `rejoins-in-time` |
| f941fe7f | `--seed 9303 --every-fault --drills --clocks` | 6, shared | 82 passed |
| f941fe7f | `--seed 9304 --upgrade-from` 0.2.0 `--mixed` | 4, shared | 44 passed |

In seed 52003 one rule was not tried for 13 minutes after its gateways were starved, which is like [starved-gateway-locks-a-rule-out](../../mended-bugs/batteries/starved-gateway-locks-a-rule-out.md).
In seed 9104 one stimulus was unserved after the first wait of 100 s, and served by the end. That was not traced. For seed 9302 see [rule-is-not-tried-after-the-faults](../../mended-bugs/batteries/rule-is-not-tried-after-the-faults.md);
its samples were 166 ms late at p99, and one coordinator had not rejoined after 6.2 s. No run broke a promise of safety.

## The last runs for 0.2.0

One run a row, on 32 virtual cores. Except in the last two rows, a soak and simulations ran beside them. No run was repeated on one commit.

| product | options | load average | result |
|---|---|---|---|
| 6b94889c | `--peak --seed 41` | up to 83 | **36 of 42**; see below. |
| 6b94889c | `--peak --seed 44 --cells 100 --firings 667 --gateways-a-process 25` | 80 to 102 | 42 of 42, at 742 firings a second. |
| 6b94889c | `--long --seed 42` | 33 to 102 | 42 of 42, unbroken. On `far` links the presses' p99 was 11 s. |
| 6b94889c | As in `.ci/run` | 57 to 80 | 42 of 42. |
| 6b94889c | The same with `--seed 43 --upgrade-from` | 57 to 91 | 42 of 42. Before the upgrade, 0.1.0 told clients three replaced readings. |
| b5550fac | As in `.ci/run` | 72 to 122 | 42 of 42. |
| b5550fac | The same with `--seed 43 --upgrade-from` | 72 to 122 | 42 of 42. 0.1.0 told one replaced reading. |
| b5550fac | The 100 cells of above, with the same seed | 65 to 122 | **37 of 42**; see below. |
| f277e277 | The same again, to tell a regression from a starved host | 40 to 75 | **41 of 42.** 18 parts missed `action-bound`; the three that were shown took 13.2 to 13.4 s. Samples were 87 ms late at p99, so the host was not quiet either. |
| 9c4294ac | The same 100 cells | quiet | 42 of 42, at 727 firings a second. Samples were 17 ms late at p99. |
| 9c4294ac | `--peak --seed 41` | quiet | **41 of 42**, at 2,046 firings a second, and both time bounds held. `missed-is-true` failed for `edited:b04/plant` and `edited:b11/plant`, each with one `missed` that no sample explains. Not traced. |

The last two rows suggest that the earlier failures came from the busy machine, though the code had also changed by then.

### The run of 300 cells

It reached the full rate, and fell behind once faults struck. Five of the six gateway threads then used 85 to 94% of a core, without the optimising
compiler, as the launcher starts them. Samples were 42 ms late at p99. It committed 1,242 firings a second, of 2,000.

| promise | what happened |
|---|---|
| `action-bound`, `locks-end` | 9,076 parts and 40,008 locks were late. Of the few that were read, the worst took 86 s and 97 s. |
| `keeps-serving`, `enough-commits` | 37 to 47% of the presses were in time. Seven kinds of request fell short. |
| `recovers` | No backup succeeded in 90 s. One rule was still paced 100 s after the load, with ten minutes to go. The check then crashed for want of a backup to restore, so its record was judged with `--judge`. `whole-backup` and `exact-restore` had nothing to judge. |
| `events-expire` | **A wrong result.** 18 events with a life of 1 s were committed 4 to 14 s after they occurred. |

The last needs no load. With one device under `rouse run`, a gateway that was paused for 12 s read the waiting frame afterwards and took its age
as current, so the rule committed. 0.1.0 does the same. `rouse sim` gave `missed`, and `rouse verify` has no such check.
Since 2b94480d a gateway drops a frame that has waited too long, and that scenario gives `missed`. The 18 cases were not traced one by one, and
300 cells were not run again.

A lasting fault that paused all gateways for 12 s was tried as a guard for it. It passed on the faulty code, so it was not kept.

### The second run of 100 cells

The two small runs shared the machine with it. Samples were 105 ms late at p99, against 23 ms in the first run, and the devices took 66 s to join, against 36 s.
So the machine was starved. But the product had changed too, among other things by dropping frames that wait, and no run has told the two causes apart.

| promise | what happened |
|---|---|
| `action-bound`, `locks-end` | 296 parts were late; the three that were read took 12 to 14 s, where 12 are allowed. Two locks lasted 31.5 and 33.2 s. |
| `long-hold-lasts` | A hold of 61 s ended 12 s late. Its device had been killed meanwhile. |
| `enough-commits` | 78% of the requests that read the shared sensor committed, where 80% are demanded. |
| `recovers` | No backup succeeded in 90 s, so `whole-backup` and `exact-restore` had nothing to judge. |

## Earlier runs for 0.2.0

One run a row, on 32 virtual cores that other work kept at a load average of 80 to 205. That is why none has 300 cells. All but the last two
have five coordinators and the peak's rate in each cell.

| product | options | result |
|---|---|---|
| c6bd5ace | 4 cells; `--lasting no-gateways no-coordinators no-majority` | 41 of 41. |
| c6bd5ace | 4 cells; `--upgrade-from`, then `cut slow bridge far starved` for 40 s each | 40 of 41. Under `slow`, leadership stayed on a slow node, and 254 of 561 presses were in time. That fault passed in every other run. |
| c6bd5ace | `--peak --blackouts --cells 48 --firings 320` | 31 of 41. It began at the full rate. After its gateways were killed, it committed next to nothing for four minutes, missed both time bounds, and never settled. The samples were 79 ms late at p99. Of `committed-survives` and `exactly-its-part`, the one case that was read is a later stage that committed after the bags had been listed. Each gateway process had 24 gateways on one thread, with half a core and no optimising compiler. |
| aadc04a2 | `--buildings 4 --cells 16 --rooms 19 --firings 107 --seconds 30 --warm-up 8 --seed 31` | 41 of 41, at 125 firings a second. |
| 1d16d400 | As in `.ci/run` | 41 of 41. |
| 1d16d400 | 4 cells; `--lasting no-devices` | 40 of 41. `rules-resume` fails for a rule whose fan is in another building. |

## Changes that accept more

| change | why the old check was wrong | what still fails |
|---|---|---|
| After a kill, devices are away until their process prints a typed sample within 0.3 s. | In run 104 a restarted process of 6,650 devices ran up to 12 s behind, for 14 s after it said that it had started. Five actions came as soon as it had caught up, and were called late. | Any late action once the hardware keeps time. The hardware prints the sample, so the protocol cannot stretch the excuse. |
| A `missed` event in the stream is no failure, and the gap is filled from history. | The promise is only for a reader at most 4,096 outcomes behind, and in run 102 readers fell further. | More commits lacking than the events counted, and a gap with fewer than 4,096 outcomes after it. |
| A `missed` event after the final restore is no gap. | Since bc49eda every reader gets one at a new epoch. Seed 1 failed on those three events alone, with no commit lacking. | A stream that does not send it. It excuses no commit. |
| Before an upgrade, a client's unused reading is not judged. | It was not wrong. 0.1.0 has that fault, so every run from it would fail. | A reading that was never published, all other readings on 0.1.0, and these from the upgrade on. The report counts those that it passes over. |
| On `far` links, `keeps-serving` left out rules with `then`. It no longer does. | Its first run served 211 of 256 presses in time, and all the late ones were of rules with three stages. A firing waits for the stages of the one before, as the docs say. At a round trip of 100 ms that took about 2 s, and their events came every 2.5 s. | Everything. At the usual 12 cells the check passes. With the same rate on 4 cells it fails, with those rules or without: 240 of 396 presses were in time. |
| A listing is compared only with the commits before it, and a run that ends early leaves some promises not judged. | See [the bug](../../mended-bugs/testing/independent-check-misjudges.md). | The run, in both cases. |

## At the peak, with the audit and trends

| commit | run | result |
|---|---|---|
| 25e43f76 | `--peak --blackouts --seed 73001`, on 32 idle cores | 48 passed, and `rejoins-in-time` failed: 10.2 and 11.6 s after a power cut of all. Each node replayed its followers one at a time. |
| with the followers replayed together | the same, beside two small clusters | 49 passed |

## Scopes and expiry

Guests get a token every 2 s, with drawn roles and a life of 3 to 7 s. They send each request once, to any coordinator, in and out of scope and on both sides of the expiry.
Their commits are judged with all others. Answers are searched for the name of any bag outside the scope, so a leak of a value alone is left to `test_people`.

The first judge gave a stream a second to end, and two runs passed. The manual gives it none. Without that second, the same records had 31 and 7 outcomes that were asked for after the
token's end, since a stream looked at its token only every 250 ms. It now also looks before it sends outcomes.

| seed | run | result |
|---|---|---|
| 74101 | From 0.3.0, `--mixed`, 6 cells; no guests | 49 passed |
| 74102 | As in `.ci/run` | 51 passed; `tokens-expire` fails without the second |
| 74103 | The same, without lasting faults | 51 passed; `tokens-expire` fails without the second |
| 74104, 74107 | As in `.ci/run`, with the stream mended | 51 passed |
| 74105 | 4 cells, `--every-fault --clocks`, without lasting faults | 50 passed; `trends-are-whole` fails |
| 74106 | From 0.3.0 one node at a time, 4 cells, without lasting faults | 51 passed |

## Trends under a clock that was ahead

In 74105 all clocks were 40 days ahead from 42 s to 100 s, and two coordinators' had been ahead briefly before. Once they were right, the trends lacked 2,966 values of 30 s to 108 s, and did not say `incomplete`.
`TrendRecorder` dates a sample by its leader's clock, and `TrendSearch.answer` ends every search at the present, whatever `until` asks for. So, by reading, the samples are on disk, hidden until
their wrong date comes, and would then show among that day's true ones. That was not tried. Nor is it known why 89 of the missing values are from over 2 s after the clocks were set right. [The fix](../../mended-bugs/alarms-and-records/trends-under-a-clock-that-was-ahead.md) came later.

## Superseded firings, and stages that wait for a person

After [a waiting command](../../mended-bugs/holds-and-stages/waiting-command-undoes-safety-put.md) and [a superseded stage](../../mended-bugs/holds-and-stages/comfort-supersedes-a-safety-stage.md) were mended, CI's run failed 5 of 51 checks. Somebody who had
written neither fix read the record. Each of three unserved presses was 0.1 to 1.7 s older than a `safety` put to its rule's output. Two stages stood behind superseded commands, with their alarms. Rouse was right each time.

| it demanded | it demands |
|---|---|
| No firing is `superseded`, and each press fires. | Each such record has a match of its own that never fires, and a committed `safety` put of another value to that output since the match began. `keeps-serving` and `rules-resume` time that record as they time a commit. |
| Stages go on behind a superseded command. | They go on after the driver has acknowledged that part's `dropped`, and no sooner. No other part has that alarm. |
| A restore shows all of the backup's tuples. | It shows all but those that waited after `then`. The record's follow-ups must agree on which those were. |

The driver acknowledges under load, a second after it sees the alarm. Left to the end, a stage would keep its points from other commands for 25 s.

Two cases accept a put that is older than the press. Both [were chosen](../../mended-bugs/holds-and-stages/waiting-rule-undoes-safety.md) for waits behind a hold, and now reach every wait: an event that is queued behind a rightly
superseded one, and a put that stands in another building through an outage of all coordinators. Both lose a press to the safe side, with a record. The first was taken out again once [each queued event had its own date](../../mended-bugs/matches-and-time/queued-event-is-superseded.md).
