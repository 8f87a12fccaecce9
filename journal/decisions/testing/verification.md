# Checks that are strict and still sound

## The problem
The same checks judge one 300-cell run and a great many small seeded runs with random rules and faults. A false alarm
in one seed of a thousand buries the real bugs, and a check that excuses everything finds none. Three things make a
plain replay wrong:
- Devices know part numbers and not transaction ids, and every replica writes each decision, again on replay.
- A shard hears of different devices in an order of its own, so "the match ended" has no single true time.
- Decisions of two shards are ordered only by two clocks.

## Choices
**Raw parts and a merge.** Each process start gets its own file, so a kill can tear only a last line. The merge joins
numbers to ids. Putting ids on the radio would have cost airtime for the record's sake alone.

**Tuple lifetimes, not a replay in decided order.** Replaying commits by their decision times is the obvious check, and
it fails a legal history as soon as two shards' clocks differ by more than the gap between a put and its take. The
first plan to mend that was a topological sort before the replay. It was dropped on paper: moving one commit can carry
it past another of its own shard and break a `none`. Now each tuple has a putter and a remover, and one predicate says
"surely before": log order within a shard, clocks less their uncertainty between shards. Commits of one log entry share
an instant, and are still ordered exactly. That is where a batching bug would hide.

**The serial order is a cycle search,** with real time as a chain of moments (3n edges). It catches write skew that the
clocks cannot. `none` has no edges in it, because each would be an either-or; `valid-at-decision` judges those.

**Commit order is demanded only for each actuator.** Parts on different points of a device commute.

**Matches are judged a line at a time.** Counting matches in true time raises false alarms. With `if ?a < ?b` on two
sensors, a rises (the match ends) and then b rises (a new one begins); a shard that hears of b first rightly sees one
match. So `once-a-match` takes any possible end as an end, and `no-match-forgotten` takes only ends that the shard must
have seen. Between the two is a band in which either answer passes.

**`whole-transaction` does not use the matcher.** It works each line out again from the ops, so that a matcher's bug
cannot vouch for itself. `no-match-forgotten` does use it, to ask whether a firing was possible.

**A lost majority is inferred from the faults,** not from what the coordinators say. Otherwise a shard that failed to
elect a leader would excuse itself from the time bounds.

**A reading is dated by its device's `sample` line,** and by the scenario only if the device had no power then. At first
commits were placed by the scenario's time, and matches by the `sample` line. On one machine the two are equal. On
several, the merge corrects each clock, and a correction of +0.531 ms gave each commit to the match before its own. One
run failed `no-silent-miss` 4,108 times, on matches such as a rule's last, and a real miss could have hidden behind the
next commit. The run's power cuts were the first suspect, and had no part in it. Adding the clocks' uncertainty to the
comparison would have misplaced the commits of matches shorter than that.

## Measured
600 random scenarios under `rouse sim` (16 devices, two buildings, seven random rules, 25 requests; 446 with faults;
22,975 commits) raised no violation. Each record was then damaged once in each of five ways, by a throwaway script:

| damage | caught, of 600 |
|---|---|
| an `act`, `add` or `take` repeated | 600 |
| an `unlock` dropped | 595 |
| a commit turned into an abort | 578 |
| an `act`, `add` or `take` dropped | 563 |
| a rule's last firing erased, with its device lines | 528 (242 by `no-match-forgotten`) |

The misses were not examined one by one. Some such damage leaves a legal history: a command that a later line replaces
need not act, and a wipe ends a lock or settles a part.

On a made-up record of the full campus (260,336 commits, 3.2 million device lines, `-Xmx4g`, 32 cores shared with other
work at a load average of 35 to 85), `rouse verify` first took 50 s. Forward play for `no-match-forgotten` and working
out each wait several times were the largest parts. With waits kept, commands that no rule reads left out of the play,
and the checks side by side, it took 28 s at a load of about 35. The live heap was 830 MB, so ten campuses should need
about 8 GB; that was not run.

The made-up record's author forgot that a rule fires when it is installed. `no-match-forgotten` reported eight wards
that had stayed vacant from time 0, which was right.

## In detail

These details were noted while 0.4.0 was being built. The manual leaves them out.

### The record

Times are milliseconds from time 0. A tuple's `id` is its bag, `#` and a number. `row` counts the data rows of
`stimuli.csv` from 1.

| file | a line is |
|---|---|
| `devices.jsonl` | What a device did, told by the device or its hardware: `t`, `device`, `event`, and the fields below. |
| `transactions.jsonl` | An attempt: `txn`, `rule` or `key`, `begun`, `decided`, `outcome`, `reason`, the `bag` to blame, and a commit's `ops` (`op`, `bag`, `tuple`, `id`, `pattern`, `number`; `priority`, `owner` and `lasts` of a hold, and `preempts` of a release that a `safety` `put` brought; `stage` after `then`). An attempt in doubt has `may_be_repeat` or `may_have_missed`, and `unheard`. A follow-up has `follows` and `stage` in place of `rule`. |
| `answers.jsonl` | What a client saw: `key`, `sent`, `answered`, `outcome`, `reason`, `txn`. The outcome may also be `error` or `unanswered`. |
| `bags.jsonl` | A bag at the end, from its shard or from the device's flash. |
| `energy.csv` | `device,extra_awake_ms,extra_uc,allowance_uc_a_day,wake_calls,frames_sent,nv_writes,unavoidable_uc,nv_bytes,earlier_uc,nv_erases`. The last two are what transactions had cost before time 0, and the erases of the most worn page. |
| `faults.jsonl` | A fault as it struck or `healed`, for each node or device that it hit. `rouse soak --rooms` adds a building's `pause`, and a rule's `edit` or `disable`. |
| `extras.jsonl` | Earlier energy readings, each cell's wake calls a second and dearest start, timer lag, what the nodes used, clock uncertainty, disagreeing replicas, acknowledged alarms, stale votes, summaries of skipped readings, and when parts showed `applied` and samples became readable. |
| `run.json` | The format's version, `mode`, `protocol`, `seed` and `end`. |
| `scenario/` | A copy of the scenario. |

| `event` | fields | means |
|---|---|---|
| `sample` | `row`, `tuple` | The room changed. |
| `publish`, `expire` | `row`, `tuple`, `id` | A sample entered the bag; an event left it untaken. |
| `lock`, `unlock` | `txn`, `number` | `number` is the part's. One transaction can lock a device under several. |
| `offer`, `retract` | `number` | A lock that came with a reading or a wake call and that no transaction used, and its end. The time bound applies to it too. |
| `act`, `add`, `take` | `txn`, `number`, `tuple`, `id` | A part was applied. An `act` without `txn` is a move that no part claimed. |
| `hold`, `release`, `lapse`, `drop` | `txn`, `number`, `tuple`, `id` | A hold began, was released, ran out (no `txn`), or came after its end. An `act` follows if something else now drives the output. |
| `base` | `txn`, `number`, `tuple`, `id` | A `put` was applied under a hold, so the output stayed. |
| `boot`, `off`, `wipe` | | |
| `redo` | | The lines that follow at this moment are of a record that reached flash as the power went. |
| `restore` | `floor`, `held` | A blank device took its snapshot, which settles its parts below `floor`. |

Each process first writes a raw part under `parts/`. The merge gives device lines their `txn`, keeps one copy of what
several replicas wrote, takes the earliest time that any applied a decision as `decided`, and drops a torn last line.
A part may state its clock's offset and uncertainty. To check a run on several machines, gather their parts under
`parts/`: `rouse verify` merges them if there is no `run.json` yet.

### The report

`report.json` gives lengths of time as `count`, `p50`, `p99`, `p999` and `max`, by nearest rank. `null` is endless.

| field | is |
|---|---|
| `committed`, `aborted`, `refused`, `failures` | Attempts by outcome, and failed ones by reason. |
| `expected`, `served` | The firings that `expects` names after the warm-up, and those committed and fully applied. A commit serves an expected row that it read or took. Failing that, it serves the latest earlier reading, if the sensors have met the rule's lines ever since. |
| `wait_ms` | From the row to its firing's last `act` (its decision, without an actuator), less any `when for`. Unserved is endless. |
| `wait_ms_by_site` | The same by the site that keeps the rule, where there are sites. The data centres have the empty name. |
| `wait_ms_by_rule`, `worst_cell`, `worst_5s` | The same by rule name up to its `:`, and for the cell, and the five seconds, whose rows have the highest p99. |
| `within_1s` | The share of `expected` that waited at most 1,000 ms. |
| `over_time` | For each `interval_s`: attempts `committed` and `failed`, rows `expected`, and how many of those were `within_1s`. |
| `node_faults` | For each of the first 100 faults of a coordinator or gateway, the rows from 1 s before it to 4 s after. Those that it hit use a building with one of the `new_leaders`, or the gateway's cell: `hit_wait_ms`, `unserved`, and the `last_act_ms` of their backlog. The rest have `other_wait_ms`, and `other_calm_wait_ms` away from faults. Also the `locks` held and their `last_unlock_ms`; for a gateway, `backup_acts_ms`, `joins` and `most_calls_a_second`. Moments count from the fault. |
| `half_applied_ms` | From the first to the last `act` of a transaction with two or more. |
| `wait_ms_histogram`, `half_applied_ms_histogram` | Pairs of a length, rounded up to three digits, and a count, for pooling runs. |
| `lock_ms` | From `lock` to `unlock`, for locks that met no outage. |
| `stale_ms` | How long a `sample` had contradicted an `rd` when it committed. |
| `applied_lag_ms`, `sample_lag_ms` | From a part's last change until it showed `applied`, and from a sample until it could be read. Both end when the leader of the device's shard has committed the fact. |
| `awaited_applied_lag_ms` | `applied_lag_ms` of only the parts that somebody waits for: those of clients, of `safety` rules, and before a `then` |
| `extra_uc_a_firing`, `unavoidable_uc_a_firing` | All extra charge for each commit from time 0 on, when the meters start, and the part of it spent on samples, joining and waiting for outcomes. |
| `worst_device_days`, `worst_device` | The largest `extra_uc / allowance_uc_a_day`. |
| `cold_start_days` | The same for what a device spent before time 0: on joining, and on the rules that fire at installation. |
| `battery_years`, `flash_years` | `worst` and `median`, if the run's average load went on for ever, with 2,400 mAh and 10,000 erase cycles. |
| `hardware_lag_ms` | How late the simulated hardware ran its timers. With a p99 above 5 ms the machine was too small. |
| `usage` | From `rouse run` alone: the `firings` committed between `from_ms` and `to_ms`, and what `coordinators` and `gateways` used then: `cores`, `processor_us_a_firing`, `wakeups_a_firing`, `preemptions_a_firing`, `read_write_calls_a_firing` and `allocated_bytes_a_firing`. A count that the system does not keep is left out. |
| `checks`, `violations` | The number of violations of each check, and its first 20 with the `lines` that prove them. |

### The checks

| check | demands |
|---|---|
| `all-or-nothing` | Every part of a commit is applied, or settled by a snapshot. One may be pending at the end only while its bound runs. |
| `whole-transaction` | A commit has an op for each line of its rule or request, with the values that the lines work out. Of alternatives it read one, and it ran `else` only for a false `if`. |
| `exactly-once` | A device does what its part says once, and nothing else. |
| `commit-order` | An actuator carries out commands in the order of their commits. |
| `nothing-before-commit`, `nothing-after-abort` | A device changes only after a commit that asks for it. |
| `no-tuple-taken-twice` | No tuple is taken by two commits or leaves a device twice, and no event becomes two tuples. |
| `locked-at-decision` | Each device held its lock at the decision, unless it had been wiped. |
| `valid-at-decision` | Each `rd`, `get` and `none` held at the decision. Readings and events are judged by what the device had published. |
| `fresh-votes` | A vote is no younger than the first sample that contradicted it, nor, in simulation, than the last frame that its device got through. It is at most 2 s old at its commit. If the log stalled, the 2 s count up to the proposal, and the cluster must have reported a `stale-vote` of at least the whole age. In simulation only a fault of coordinators may stall it, and the proposal is dated by the true clock. |
| `serial-order` | What commits put, read, took and replaced allows one order, in which those decided before another began come first. |
| `final-bags` | Final bags and snapshots hold what the commits and the room left. |
| `once-a-match` | Between two commits of a rule its match ended, or a value that `do` uses changed. Otherwise the second says `may_be_repeat`. Below `safety` that is allowed only after a break that the shard saw. |
| `match-timing` | A rule takes events in order. A `when for` fires only once its lines have held in the room for that long, less 2%, and counts no time without power. `at most every` waits its time too. |
| `no-match-forgotten` | A match that could commit is tried within 30 s, plus its `when for`. After an outage or a failed attempt it has 60 s more. Tuples that a `safety` command has superseded are owed nothing, but newer ones are. |
| `no-silent-miss` | A match whose readings were logged in the end, and an event that fitted a rule and expired, has a commit or another attempt of its own on record. If it did not commit, and the rule is `safety` or has an `alarm` line, the alarm `missed` counts one more for it. `blocked` will do if the match ended while a sensor was blind. Matches that reach into a summary may share a `may_have_missed` that names its sensor. |
| `no-false-miss` | Each `missed` attempt without `may_have_missed` has a match of its own that really was, lasted its time, had ended, and never committed. |
| `honest-doubt` | Each bag in `unheard` is one that the rule reads, and something really kept it from being heard near that time: a fault, lost frames followed by silence, or a sample for which it had no room. A rule "may have missed" only what the other bags allow. A `repeat` alarm has a match that did commit twice. |
| `true-summaries` | A summary is of one sensor's readings, has their true extremes, hides nothing that feeds a `safety` rule or an alarm, and has its `skipped` alarm. |
| `one-result` | Each key, and each attempt that locked a device, has one result with a reason. Clients are told that result, within 5 s of their deadline (30 s in a run with faults). |
| `replicas-agree` | Replicas applied the same decisions and gave out the same numbers. |
| `lock-bound`, `action-bound` | Locks end within 30 s. Parts are applied within a wake period plus 10 s of the commit. |
| `pending-until-applied` | No part showed `applied` early. |
| `shown-in-time` | A part showed `applied` within 5 s of acting, or `dropped` if a wipe lost its acknowledgement. The time starts afresh after an outage, or a fault of a coordinator or gateway. It judges only simulated runs, and not the known misses: a radio whose frames collide, a cell in which a commit has 24 devices or more, and paths of over three hops. |
| `no-bag-blocked` | No bag turns everyone away while nobody holds it. It fails when all attempts that name a bag, three or more, run out of time on it for over 30 s without an outage. A building whose commits mostly take over 0.5 s is excused, as overloaded. |
| `enough-committed` | Half of the expected firings that no fault hindered are served. A twentieth is enough if attempts failed explicitly under the textbook protocol or above 8 firings a second a cell. `budget` is no excuse, but a rule is left out if the meters show that one of its devices spent a day and a half's allowance. |
| `no-rule-starved` | No rule goes a minute, and five expected firings, without a commit. Only an outage of its devices or shard, an order to disable it, or a refusal as `overload` ends the count. An alarm does not, since `expects` says that the rule should commit. A rule that takes no device's events has the five minutes that the manual allows, if the meters show a spent device: the check first lacked that, and failed soak seed 246 for a rationed heating loop. It sees nothing of rules with no `expects`. |
| `waits-return` | From 30 s after the last fault, the p99 is within 10% of the p99 before the first. It fails only if the share of late firings has also risen by four standard errors, and needs 500 firings on each side. So a short run shows only a large rise. A surge is no fault, and is not judged. |
| `battery-bound` | Between any two of its energy readings, a device keeps to the battery table: a quarter of a day's allowance an hour if nothing committed there, two more for rules on readings, and in all three an hour and seven a day. Beyond the quarter, each commit accounts only for being awake until it was acknowledged. Its own samples are left out. With an allowance below the default only transactions count, with a margin for the parts under way. |
| `then-order` | What stands after `then` was voted on, and is carried out once, soon after the earlier stages are applied and never before; or a later commit superseded it when it might, and that is recorded. A put for another site arrives once and in order, within 30 s of the lines allowing it. |
| `whole-stages` | No part of a stage, in any bag or building, goes ahead while a hold or an interlock stops one of its commands. Nothing below `safety` supersedes a `safety` stage. A stage follows a superseded command only once the same value is applied, or its alarm is acknowledged. |
| `whole-in-the-plant` | Once a device has applied its part, and as each timed hold then ends, no earlier commit's hold keeps a commanded output at another value, unless the commit changes nothing else or the line says `under holds`. A `safety` `put` leaves no lower hold, and nothing else ends one unasked. |
| `held-reads` | No `rd` or `none` of an actuator was met while a hold surely kept the output at a value against it, unless the line says `under holds`. For `once-a-match` such a hold ends a match, and `no-match-forgotten` waits for it. |
| `safety-stands` | In each device's order of parts, nothing below `safety` gives an output another value after a `safety` `put`, unless it names the put of each source. A stage names only puts from before its commit. |
| `priority-array` | An output stands at its highest hold, or else at its base value. Only a `release` or its time ends a hold, though a boot or a wipe ends one of a minute or less. A snapshot has the other holds. |
| `true-aggregates` | Each value of an aggregate can be made of its devices' logged readings, and none stands for 30 s once it cannot. |
| `true-settings` | A setpoint or schedule takes only sound changes, and shows what those and the time come to. Each commit reads the value that the changes before it give. |
| `loop-steps` | Each step of a loop follows from logged readings and a model of its PI blocks, and commands just the outputs that differ. Each command that it leaves out still stands at its decision, and no hold, interlock or known trouble would have stopped it. A rule that only watches commits nothing. |
| `interlocks` | The true outputs never meet all the lines of an interlock, unless an exempt rule put one of them there. In such a breach, no value that follows another commit, at once or as timed holds end, is further from safety than the one that it displaces. |
| `held-together` | Timed holds on several outputs of one stage end as if they had begun together, within a second. One that came after its end moved nothing, and has an alarm. So has a command with no time that came after its stage's hold. |
| `deadband` | A sensor publishes no change within its deadband, and ends the run within it of the room. |
| `true-health` | What commits read in `health`, and what it holds at the end, fits the faults that struck. A device cut off for 13 minutes and a wake period is not `ok`. `silent` is never held against a device, and `no-match-forgotten` skips rules that read `health`. |
| `alarms-kept` | Each alarm that a commit raised is open at the end or was acknowledged, and is counted once for each commit. `bags.jsonl` lists the open ones as `BUILDING/:alarms`. |

The time bounds start afresh after an **outage**: the device has no power or is jammed, its gateway and the backup are
both away, or too many coordinators are. A cut link counts only if no third coordinator joins its ends, and loss on the wire never does. A restarted coordinator counts as away until it has had 5 s to rejoin.
Times from two processes are compared with their clocks' uncertainty, plus 2 ms under `rouse run`.

### The room's truth

The checks of matches work out when each rule's lines really held, from the hardware's samples, the rows that a sensor without power missed, and the commits on
store bags. They judge runs with faults too, and an outage gives a record more time. Two changes that different devices or buildings dated may count in either order if they are within a second, plus a fortieth of the time
that each took to be logged.

### What the checks do not see
- With more coordinators than replicas, a fault counts against every shard, which can excuse too much.
- `no-match-forgotten` needs a quiet stretch as long as its patience. It passes over rules on a device that has spent
  a day and a half's allowance, clock rules in runs with faults or a change of the clocks, and times when the textbook protocol is saturated.
  It allows for the pacing of a loop, and for no other.
- The room's truth covers a `when` of sensors, store bags and at most one event. It leaves out `clock`, `health`, slots, actuators, and store bags that have held over 500 tuples.
  For such a rule `once-a-match` judges each line alone, `match-timing` passes over its alternatives, and `no-silent-miss` and `no-false-miss` say nothing.
- A match that no sensor had power to see is owed nothing. An event is owed a record only if the other lines held for all of its life.
- For a rule outside the room's truth, `honest-doubt` accepts a silence at any earlier time. It believes any doubt about another building's store bag if the wire loses messages. `once-a-match` accepts any `safety` commit that says `may_be_repeat`.
- Below `safety`, `once-a-match` asks for no flag or alarm if the shard was never told that the lines held throughout.
- One `repeat` alarm of a rule counts for all of its matches. `missed` alarms are counted, not dated, and a `missed` attempt counts however late it comes.
- On real processes, the time of a stalled commit's proposal is the cluster's own word.
- The values that a client was told are not in the record; only the outcome and `txn` are.

## Which check covers which promise, in 0.5.0

These are the names under which violations are reported.

| Promise | Independent check | `rouse verify`, or a Java test |
|---|---|---|
| A commit survives | `committed-survives`, `conservation` | `final-bags`, `replicas-agree` |
| All or nothing | `whole-transaction`, `exactly-its-part`, `outputs-follow-the-log` | `all-or-nothing`, `whole-transaction`, `exactly-once`, `commit-order` |
| Aborts change nothing | `nothing-from-aborts`, `act-only-after-commit` | `nothing-after-abort` |
| Nothing moves before the commit | `act-only-after-commit` | `nothing-before-commit` |
| No tuple is taken twice | `no-tuple-taken-twice`, `conservation` | `no-tuple-taken-twice` |
| Each `rd` is valid at the device | `valid-at-decision`, `fresh-votes`, `stale-votes-are-told` | `valid-at-decision`, `locked-at-decision`, `fresh-votes`, `held-reads` |
| Actuators get the recorded value | `sent-values-arrive` | `whole-transaction`, `all-or-nothing` |
| There is one serial order | `serial-order` | `serial-order` |
| A key has one answer | `same-answer`, `key-reuse`, `wing-answers-agree` | `one-result` |
| A part is pending until applied | `pending-until-applied` | `pending-until-applied` |
| The stream has each commit once | `stream-complete` | |
| A match commits once | `once-a-match`, `events-in-order`, `serial-order`, `match-timing` | `once-a-match`, `match-timing` |
| An expired event triggers nothing | `events-expire` | |
| An early event triggers nothing | `no-early-events` | `no-early-events` |
| No match is dropped silently | `no-silent-miss`, `missed-is-true` | `no-silent-miss`, `true-summaries`, `no-false-miss`, `honest-doubt` |
| Aggregates use logged readings | | `true-aggregates` |
| A loop runs at most once a period | | `loop-steps` |
| A setting stays in its range | | `true-settings` |
| `then` keeps its order | `then-order` | `then-order`, `whole-stages` |
| A stage has its proof, one course runs, and a wait locks nothing | `proof-was-true`, `one-course-runs` | `proofs`, `then-order`, `ProofTest` |
| A hold never leaves a commit half applied | `highest-hold-wins`, `whole-in-the-plant`, `held-put-says-so` | `whole-in-the-plant`, `whole-stages`, `loop-steps` |
| No lower hold stops a `safety` command | `highest-hold-wins`, `ended-holds-are-told` | `whole-in-the-plant`, `whole-stages` |
| A `safety` put latches | `safety-stands`, `latches-are-true` | `safety-stands` |
| The highest hold wins | `highest-hold-wins`, `long-hold-lasts` | `priority-array` |
| Timed holds share a start | `held-together` | `held-together` |
| Absent devices | `left-out-is-told`, `left-out-is-delivered`, `released-holds-stay-gone`, `out-of-service-keeps-away`, `absent-at-its-worst` | `left-out`, `true-absence`, `out-of-service`, `interlocks`, `then-order`, `safety-stands` |
| No commit breaks an interlock | `interlocks-hold`, `interlock-refuses`, `safe-commands-commit`, `withheld-part-stays-owed` | `interlocks` |
| A point keeps its identity | `exactly-its-part` | |
| BACnet priorities are respected | | `BacnetPlantTest`, `WiredSoakTest` |
| A front end only borrows | | `SiteDeviceServerTest` |
| Alarms, health and history are true | `alarms-kept`, `alarms-have-one-truth`, `true-health`, `true-history`, `true-spare` | `alarms-kept`, `true-health` |
| One cause is one alarm | | `alarms-kept`, `LimitAlarmTest` |
| The audit lasts | `audit-lasts`, `true-audit` | `SeededLifeTest` |
| Trends are true | `true-trends`, `trends-are-whole` | `SeededTrendsTest` |
| An administrator's change holds | `edits-take-effect`, `disabled-rules-rest`, `old-unit-shut-out` | |
| A token stays within its limits | `scopes-hold`, `tokens-expire` | `RouteScopesTest` |
| An upgrade loses nothing | all, with `--upgrade-from` | |
| A backup is whole | `whole-backup`, `exact-restore` | |
| Commands are applied in time | `action-bound` | `action-bound` |
| Actions are reported | `parts-told-in-time` | `shown-in-time` |
| Locks end | `locks-end` | `lock-bound` |
| Each key gets a result | `explicit-result` | `one-result` |
| No lasting match is forgotten | `no-match-forgotten` | `no-match-forgotten` |
| Service continues | `keeps-serving`, `rules-resume` | |
| Work gets done | `enough-commits`, `recovers`, `wing-is-exercised` | `enough-committed`, `no-rule-starved`, `waits-return` |
| Batteries are protected | `budget-is-earned` | `battery-bound` |
