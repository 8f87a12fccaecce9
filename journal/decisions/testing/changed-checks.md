# Checks that were changed to accept more

A check that fails can be mended in two places, and the cheaper one is the check. So a model that wrote none of the code
read every change to `verification`, `record`, `checks/independent`, the soak and the fault tests. The last one read was 3792bf7. Of each change that
accepts more it asked two things: was the old check wrong, and does the new one still reject the real fault?

## Tightened again

| change | was the old check wrong? | what it let through | now |
|---|---|---|---|
| `one-result` excuses a lock with no transaction if it is an unused offer (d528d22) | Yes. An offer is by design a lock that no log gave out. It still answers to `lock-bound`, and a change made under it is still a stray. | Any number of such locks, if they shared an instant with a reading. | A reading excuses only its device's next line. `UnusedOffersTest` is new; two of its five cases failed before. |
| `battery-bound` allows any priority 24 mC more, up to the whole overdraft (2e2ab73) | Yes, rarely. Parts under way must be answered, and one sweep saw that cost 1.6 s against the 1 s allowed. With the margin set to zero, seeds 1 to 18,000 broke no battery bound. | The soak empties the buckets of 0.1 and 0.3 µA devices. At 0.1 µA the margin was the whole safety overdraft, so a normal rule that overdrew like a safety rule passed. | The margin is also at most half a day's allowance. `BoundsTest` has the history. At 0.1 µA that leaves 1.7 s, so the case that was seen would pass. |
| The soak excuses an `unreachable` probe once the device has spent a day's allowance (ebe352d) | Yes. A device past its overdraft is deaf by design. | Deafness begins 1.9 days below empty. A device with a merely empty bucket must answer `budget`, and was excused. | It takes 1.9 days, counting what boots cost (`RecoveryTest`). No seed of the 18,000 failed for that. |

## Left as they are

| change | verdict |
|---|---|
| The soak excuses `budget` from any device below 1 µA (f93bdfd) | Sound, but blind. The meters start at time 0, and a few boots before it empty such a bucket. A false `budget` from those devices would pass; from the others it does not. |
| Calms of 2, 12 and 120 s; the long one for every 100th seed, not every 50th (2e2ab73) | A seed with anything open still goes on to the long calm, with as many probes. It samples less for starvation that begins late, and accepts nothing that it sees. |
| `exactly-once` and the `act` after a hold or release (7d15e70, f9aeae2) | The old check took an `rd`'s id for a `put`'s. `priority-array` judges the moves that it passes over. |
| `once-a-match` compares bags as well as ids (98b436e) | The old check was wrong: ids are unique only in a bag. It came with a history that it rejects. |
| `one-result` allows the reason `superseded` (e6cea68) | Only for a follow-up of `then`, which `then-order` judges. |
| Wake calls of one firing on 26 and 120 actuators: 12 became 20 | The 12 was a guess, changed before its first commit; 7 to 14 were measured. The promise is only a bound that does not grow with the count, and 20 is the gateway's own older one. When that test failed on awake time (620 ms against 600), the scheduler was changed and the limit was not. |
| One assertion of `aMemberThatForgotDoesNotHelpAPausedDeposedLeader` | It was changed before its only commit, so I could judge only the result. The deposed leader must apply nothing in 3 s under load and step down, the other member must stay `REJOINING`, and all must then agree. That is the whole property. |
| `priority-array` takes a hold logged within 2 ms of a boot for one that outlived it (b72d347) | Sound: no frame can arrive that soon. Its test rejects 2.5 ms. |
| The soak counts 30% loss on the wired network as an outage | A real excuse, and I did not test it. It is fair only if no leader lasts in such loss. At 10% the bounds still apply. |
| `checks/independent` | Its judges had not changed by then. [Three later changes](independent-check.md#changes-that-accept-more) accept more. |

## The console's timeline test

7586db9 let it try again after any failure, if a term had changed meanwhile. Reviewed by a model that had not written it: that was
**not as strict**. A timeline with a wrong device, or with steps out of order, was forgiven whenever a leader happened to
move, and the browser's errors were thrown away with it. The reason for the change is sound, since timelines live in the
leader. Since cfe44fa only a row that never comes is tried again, once, and only the browser's 404 and 503 for that timeline
are excused. What is left: a timeline that is lost for another reason passes if a term also changed and the second try is right.

Two tests changed with their features, and are [as strict](#the-second-review). `MendingTest`'s refusal of 100,001 tuples became a restore
and backup of 150,000 through a failover (7431506). `TableTest` demands a refusal of `5.000` between commas, where it read `1.234`.

## Blind spots that came with new features

These were never checked, so nothing was loosened, but a clean report says less there.

- `once-a-match` passes any two firings of a rule that reads `health`, or whose `or` lines bind a variable that `do` uses.
- `no-match-forgotten` skips rules on `health`, and on a device that lost power if its events last longer than 60 s.

## What the 18,000 seeds showed besides

They ran shortly before 86adc08. These failed on the unchanged checks too: 4306 (a rule that sets itself off
through `then` starves its device), 6643 (`no-match-forgotten`) and 17685 (a device without a wake-up receiver, on a perfect
link, stays unreachable for 110 s). 17685 passes since the search for sleepers was rewritten, which may only have moved it.

## False alarms that were traced

The model that traced these also changed the checks (e6b46fe). [Another has read them](#the-second-review).

| seed | why the check was wrong | now |
|---|---|---|
| 18129, at 386228e | A device offered number 12 at 2.5 s, no log saw it, and the device was wiped. At 61 s the number went to a transaction that was still within its deadline at the end. `one-result` dated it by the old lock. | For a wiped lock only, a transaction is no older than those of its term with lower ids. Its test rejects the same history without the wipe, and with an old predecessor. |
| 1054224, at 7ef5a96 | The samples 3, 9, 4, 8 and 6 came while a lock held them back. With a deadband of 2 the device rightly dropped the 6, but `fresh-votes` compared it with the readings published around that time, 0 and 3. | It compares with the one reading taken before it, which is stricter than the two that it tried. |

Seed 7000025, with long faults made 15 times as common, was the soak's own mistake. Three long faults that waited for a leader ran end
to end, past the calm, so it demanded progress of a cluster that was still broken. The calm now begins after the sum of the long faults.

`match-timing` was tightened (a7b105e): `at most every` is measured from commit to commit, not from the first firing's start less 100 ms.

## The second review

A model that wrote none of them read the changes to checks and existing tests from 7586db9 to 40409e4, and asked the same two questions.

### Tightened

| change | was the old check wrong? | what it let through | now |
|---|---|---|---|
| A `missed` event in the stream is no failure (aadd0b2) | Yes, for a reader more than 4,096 outcomes behind. | Any gap that was announced, even to a reader that kept up. | At least 4,096 later outcomes must have been decided when the gap is told (d303de7). It has a bad history, and a small run passes. It has not run at the peak. |
| The independent check pauses coordinators twice in a row, not three times (aadd0b2) | No reason was given. | A third fewer pauses. | Three again (d303de7). |
| The soak's calm begins after the sum of the long faults (5f1f337) | Yes, if a long fault waits for a leader or a rule. | Up to 109 s more to recover in, also where no long fault could wait: 54 of seeds 1 to 20,000. | The sum counts only if one may wait (8a1fa4e). The 54 pass. |
| `WaitingTest`'s turn at a promised point (aa0b7a5, a51ad3a, 52e5679) | The first form was. Once the line went by age, the hog's second match was rightly first. `<=` is fair too: both can commit in one instant, and a lost turn costs 25 s. | 52e5679 dropped the hog that sets itself off, though that form still passed. | It is back as a second test (4575721). Both planted bugs are caught. See also the first fault below. |
| `OfferTest` takes the last vote after a prepare, not the first (af9842d) | Yes. The offer may be repeated before the prepare is heard. | A wrong answer before the `ok`, or an `ok` under another number. | After the offers there is exactly one vote, an `ok` under that number (4575721). |

### As strict, or stricter

| change | verdict |
|---|---|
| `one-result` dates a wiped lock by the transactions before its own (e6b46fe) | The old check was wrong. Ids are given in order, so the new date is never later than the true start. |
| `fresh-votes` compares with the reading taken before (e6b46fe) | The old check was wrong. The new one tries the one reading that the device used, and its test rejects a sample beyond the band. |
| `one-result` excuses an unclaimed lock taken at a wake call (c5e8422) | Sound: by design no log gave its number out. It answers to `lock-bound`, and a change under it is a stray. It had no test; `UnusedOffersTest` now has two. |
| A device outage lasts until the hardware keeps time (9ae229d) | Sound, since the bounds hold only for a device that runs. Firmware shares that process, so firmware that overloads it could lengthen the wait, but the run fails after 60 s. |
| `superseded`, expired knocks, held points and follow-ups are left out of older promises (aadd0b2, 9ea55d5) | The old workload had none of them, and each has a promise of its own. Nothing there checks that a knock did not expire early. |
| The device tests of af9842d | Those of `heard`, `vote heard`, the nap and the quiet repeat went with those items. The repeats are still counted exactly. The lazy acknowledgement's 1,500 ms is the product's new constant. |
| `PlanCompilerTest` (af9842d) | It asserts the new design, a group for each set, as exactly as the old. |
| `MendingTest` (7431506), `TableTest` (1edfd68) | Stricter. The refusal went with its limit, and 150,000 tuples are compared in order. `5.000` was read and is now refused. |
| The demo's test of the units' options (cfe44fa) | Replaced by one that runs the units' commands. |
| Simulated peers notice a kill after 50 ms (320beb4) | It models a closed connection. Pauses and cuts still need the timeouts, and `LeadershipTest`'s limit for a kill fell from 700 to 200 ms. |
| `GeneratorTest`, `TellingTest`, `DailyWorkTest`, the wire's vectors, the planted bugs' patterns | They follow the code and accept nothing more. The six bugs that were moved or whose tests changed are still caught. |

### Less strict, and left

The reviewer could not run at the peak, so these stand.

- `--peak` is gentler than it was: a tenth of the cells span buildings where all did, the load rises for 15 s, the JVMs are tuned, there are 32 clients
  where there were 64, and there are no blackouts unless asked. The first three followed [run 101](independent-check.md#at-the-peak), which failed. Run 109 passed
  with blackouts, but the setup of run 101 has not been run again.
- The next fault waits until a restarted coordinator has rejoined, for up to 60 s, where it came after 5 s. The bounds do need rejoined members, but a slow rejoin now passes.

### Faults of the product that it showed

- **A rule can lose a turn at a promised point.** `WaitingTest` takes its sample at 5.5 s. Of 60 pairs of sample time (2.5 to 9.5 s) and wake period, four fail: 2.5, 3, 7.5
  and 8 s at a period of 20 s. The older match then commits at 54 s, not 36 s. It is [mended](../../mended-bugs/testing/tests-step-round-a-bug-waiting.md).
- **The stream may keep fewer than 4,096 outcomes.** A replica that starts from a snapshot has none from before it. This was read in `RecentDecisions`, not seen; `stream-complete` would now report it.
- **A late vote looked fresh to a backup gateway.** Each offer clock counted from its gateway's start, so a vote that was 4 s late counted at a backup that had started 4 s later.
  The simulation could not show it, as its processes share one clock. 54a2f10 sets the clocks hours apart, and `LateReadyTest` failed before it.

## The third review

The author of the independent check read every change to checks and existing tests from adb91b9 to 8fa5057, and the tightenings above.
The planted bugs named here were run at 8fa5057.

| change | verdict |
|---|---|
| `Majority` counts `stop` as a restart (546fae5) | As strict: no older record has that fault, and the soak does not draw it. Right for `rouse run`. Under `rouse sim` a stopped node still follows, so a stop that overlaps other faults can excuse a bound that should hold. |
| `stale-wish-for-members`, `new-unit-keeps-the-address` | As strict. They are the same bugs in moved code, and the same tests catch them. |
| `right-of-way-for-ever` | It **survived** at 70eae33, where a second limit also ended the starving. 8fa5057 left one limit and plants the bug there. It is caught, by the unchanged test. |
| `aSafetyRuleThatFiresWithoutPause…` (26edf2b) | Stricter: the client has 1.5 s where it had 3. `safety-never-gives-way` is caught. |
| `JoinHandshakeTest`, `SchedulerTest` (7b28939) | Stricter. One gained an assertion, and the other counts locks where it counted a kind of line that passed without the code. |
| The soak replays a seed whose last commit is on its way (6aef7aa) | Less strict, since it matched by bag and not by tuple. 8e58222 took it back. A short run now lasts a second past its last fault and excuses nothing, which is sound. |
| `WebhookTest`, `PlanCompilerTest`, the fixtures, `ExtraFaults`'s constant | Moved or extended, with the same assertions and values. |
| `match-timing` (a7b105e), the soak's calm (8a1fa4e), the tests of 4575721, three pauses (d303de7) | Each is stricter than what it replaced, and drops no case. |
| `stream-complete` needs 4,096 outcomes after a gap (d303de7) | Stricter, and now stricter than the promise. It [raised a false alarm](independent-check.md#changes-that-accept-more) at a restore. No peak run had a gap under load, so that part has only its bad history. |

### The follower's early sync

b3d157f cannot put an acknowledgement before the sync. `durableIndex` rises only in `afterSync`, which is called after the early flush,
finds that write unsynced, and waits for it. The early record holds the append's truncation, its entries and the commit index together.
But no scripted test had an append that also commits: with `afterSync` changed to take written for synced,
`anEntryIsReportedOnlyOnceItIsSynced` still passed. The same test with a commit index passes on the real code, and fails on that one.

### The comparison with etcd

Both get a fresh cluster, the same clients and the same times, so the command is even-handed (caf69a5). One run of it at 70eae33, on 16 cores
beside 16 busy ones, gave 70 times etcd's rate on the hot counter, and 1.75 times on spread ones at 1.07 of its p99. Three things lean Rouse's way:

- The 8 s and the fresh cluster keep Rouse below its limit on keys. These are rates of a burst, as its README says.
- The README's rows are from separate runs, and its spread figure for Rouse is the best of the longer ones in the journal.
- By default etcd's clients do not back off. With `--etcd-back-off-ms 100` it made 1,437 a second, not 532, with a p99 of 1.7 s.
  Rouse's 37,448 in that run is 26 times that, and the README's 26,212 is 18 times, against a target of 20.

### The check's own change

A second reader went over `stream-complete`, which now expects a `missed` event after a restore. With made-up histories it was as strict as before about
lost and repeated commits, but passed any number of such events. It now allows one for each building. It has never judged the stream's order.

## The review for 0.2.0

A model that wrote none of the product read every change since 0.1.0 that removes or alters a line of a test, the verifier, the soak, the
planted bugs or the model's script. It also listed the tests and planted bugs whose names are gone, and found each one's successor.

### Not as strict, and tightened

| change | what it let through | now |
|---|---|---|
| `no-match-forgotten` allows for the battery's pacing | After 4.3 s awake on any transactions, commits included, one abort bought a rule an hour of patience or more. A rule that never tried again passed. | Only the locks of aborted attempts count, and a `missed` or a `failover` buys nothing (0ff1a403). A history that it rejects came with it (1dde99df). |
| `battery-bound` follows the new table | A device of 0.1 µA could spend about 20 days of its allowance in an hour, in any run with a fault. Only such devices reach the limits in the soak. Their test had been deleted. | Three days and one exchange, and the test is back (0ff1a403). |

### Less strict, and left

| change | verdict |
|---|---|
| `battery-bound` allows three days in an hour, where the bucket held one | The promise itself changed. But one commit in a stretch lifts the quarter day for waste from all of it, so the check cannot see waste beside work. `BatteryRationTest` does. |
| `no-match-forgotten` passes over devices from 1.5 days on | Stricter than the 0.9 days before. It allows pacing from half the waste at which the product begins, and a slowed loop up to 2 minutes. |
| `no-match-forgotten` passes over clock rules in a run that crosses a change of summer time | The old check would demand a second firing in the repeated hour. Only `TimeTest` now judges those nights. |
| `no-silent-miss` passes over timed rules, and those on several sensors, if a device was interrupted or ever broke | A blind spot of a new check. The independent check has no rule on several sensors either. |
| `final-bags` and `priority-array` pass over a device's empty snapshot | Only where the record has a `mismatch` fault for that device. |
| A chain's pause in `FiringTest` is now tested on a `safety` rule | Other rules now pause for half of an attempt by design. `FiringBackoffTest` covers that, but no test has a chain of them. |
| The backlog in `SamplesTest` may hold more than 128 samples | The limit now follows from the backlog's share of RAM, so the test would follow a larger share too. |
| A vote may be 1.9 s old, not 1.8 s | The promise is 2 s, and both `fresh-votes` checks still demand that. |
| `EstimatesTest` allows 50 ms, where its first guess was 10 ms | A new test. Its median error is 13 ms, so it catches only a gross fault. |
| A device is called silent at odds of 1 in 100,000, not 10,000 | The product changed when `DeliveryTest` failed, and the test and its seed did not. |

### As strict, or stricter

| change | verdict |
|---|---|
| `missed` in `one-result`, `FiringTest` and `OddInputTest` | Allowed for rules only, and each test demands exactly one. |
| `enough-committed`, and the soak's probes | Stricter. `budget` no longer excuses a run, boots excuse nothing, and store bags are probed too. |
| `priority-array` and `then-order` by owner | Stricter. A release that ends another owner's hold fails. |
| The time bounds under a `cut` | Stricter. A gateway that lost only some coordinators used to count as isolated. |
| Checks that know a broken sensor | A broken sample counts against a commit in `fresh-votes` and `valid-at-decision`, and excuses only its own device. |
| The device's and gateway's tests of the new radio protocol | The old timers are gone. Each test of locks, order and power cuts keeps its assertion. `SchedulerTest` keeps its limits, and `ThenTest` its 4.05 s. |
| The device's battery tests | They follow the table, with upper and lower limits as before. |
| `BusyDoorTest`'s rule that fills its own queue | Its count was changed with the protocol, and is back as it was. It now also demands a second between firings. |
| `WideCommitFailoverTest` allows a lock 30 s after the kill | The old assertion took a fresh vote for the next transaction for a stranded lock. Such a lock must now be taken after the commit and belong to the next one, and none may stand at the end. Its limits and seed are the same. |
| Three witnesses behind one gateway halt their cell | The design changed. The test also demands that the rest of the building commits. |
| `HoldTest`'s wrong priority, `DeviceOutputs.always`, and a device that returns to its old address | Each still rejects its fault. `DeviceOutputs.always` needs no act, but judges the first state, and every expected firing must still be served. |
| Planted bugs | Two went with the shards' relay. `PartitionTest` remains, and `replication/no-detour` stands for the new relay. The others were moved with their code. |
| The soak has more kinds of fault | An old seed now means another run, so a seed that once failed is no longer a test of its fault. Seed 10043824 has `BrokenChainTest`. |
| `test_modbus` looks for 77 as a whole word | It had matched a port number. |
| Names, paths, formats and counts in the tests of the API, console, site and command line | They follow the features, with the same assertions. |

## The second review for 0.2.0

A model that wrote none of the product read every change since e6c8f5bd that removes or alters a line of a test, the verifier, the soak, the
demo checks or the planted bugs. No test was deleted or switched off. It ran the nine planted bugs whose patterns had moved, and all were caught.

### Not as strict, and tightened

| change | what it let through | now |
|---|---|---|
| `no-match-forgotten` and `none` drop a device's events at any snapshot (a8305739, eb48cfe1) | A shard that made a sound device join again could lose its events unseen. In the three seeds behind the change, each snapshot followed a wipe or a `mismatch`. | It takes one of those two (7ed7f4ea), and both tests reject a snapshot without. The three seeds pass. Of 1,200 others one failed, as it did before. |
| `no-match-forgotten` goes by the meter of a device that never committed (8f321a1a) | One short abort, and any spending at all, bought a rule hours of patience. The test of that very fault failed. | Its author capped it at being awake through the aborted locks, and the test passes unchanged. The excuse itself has no history of its own. |
| The independent check passes over a client's unused reading on 0.1.0 | Any value at all, and the report did not say so. | Only a reading that the sensor had published, and the report counts them (0ce9b446). Two bad histories came with it. |

### Less strict, and left

| change | verdict |
|---|---|
| `priority-array` puts off the shard's end of a long hold by its time without a majority (f5925f64) | The promise changed, and [the docs say so](../../../docs/guide/plant-safety.md). Without a wall clock a shard cannot count its own outage, and a wall clock ended holds early. Ending early still fails, and so does outlasting the device's own count, so it matters only if the device was off too. It has no history of its own; `HoldTest` has the case. |
| `alarms-kept` and `no-silent-miss` count acknowledged alarms | The old checks were wrong once a person acknowledged one. The sum must still be exact. They take the shard's word that a person did. |
| A building whose cells all share one gateway's secrets halts those cells, not itself (`DevicesAheadTest`) | The design changed, since a thief could mislead its backup. The old case now has two unpaired gateways, and the same assertions. |
| `CreditGateTest` waits 14 s for a slowed report, where it waited 10 s | The test is newer than e6c8f5bd, and followed the design. It now also demands the offer within 1.6 s. No promise bounds the wait of an overloaded leader's reports. |
| The ideal cell of `shard-bench` offers no vote while its last report is unanswered | That is what firmware does. It changes the benchmark's load once the leader is behind, so overload figures from before it do not compare. |
| `FeedCursorTest` no longer expects the gap to ride on the next reading | A boot is now a change of its own, which `SensorTrustTest` demands. A boot that 0.1.0 logged still moves no cursor. |

### As strict, or stricter

| change | verdict |
|---|---|
| `RoughTrial` and the ration | Stricter, on both points of the last review. A last change must be served even if it falls due late, and only a meter read before the change counts. Each has a bad history. |
| `keeps-serving` on `far` links (f72cf5a8) | Stricter: rules with `then` count again. |
| `no-silent-miss` on store bags, several buildings and events beside other lines | Stricter. Every rule that it judged before, it judges in the same way. |
| A short soak run lasts 0.5 s past its duration, and fails after 300,000 decisions | The first lets another shard hear of the last commit, and excuses nothing. The second is a new way to fail. |
| `soak --skip-rough` | Off by default. A figure from it says nothing of rough seeds. |
| `BatteryRationTest`'s outrun rule sends its value to a slot | Its old rule now commits, which `SentValueTest` demands. The new one still fails with `nok`, under the same limit. |
| `SiteEditTest`: a device that is put back keeps its last command | The old test demanded a move that nobody had asked for. The new one also forbids any move. |
| `OddInputTest` | Stricter: 2,500 samples where it allowed 35,000. The ration of other items has its own test. |
| `test_upgrade`, `test_console` | The same assertions and more. A visitor who is never served now fails the test, where only its thread died. |
| `TestGateway`, `TestCampus`, `no-bag-blocked`, the count of timer lag, `slice-record` | New abilities or the same result, reached faster. |
| The runner's heaps and collectors | No check. They do change what `rouse run` measures, so compare releases each with its own. |
| `no-match-forgotten` doubts a gap in the samples at a join, as at a wipe (2f0e40e8) | Sound: the device loses its unlogged samples either way. It takes a wipe or a `mismatch` too. |
| Planted bugs that moved when `Participant` was split, `OperatedCampus`, `RemoteRadiosTest` | The same patterns and assertions. The last change read was b5550fac. |

## Seven files changed between 0.3.0 and f5ccb033

| change | verdict |
|---|---|
| `ScriptedPeersTest`: 11 to 14 batches in place of 5 to 8 | It had come to test a member that takes its leader for dead, and nothing tested a live one. The old bounds are back for that case, and pass. |
| `LinkTest`: noise counts as forged or misread | Looser, since all of it could have been misread. It is 2,010 frames of 200,000, and now bounded. Each frame must also be refused. |
| `TestLog` drops the decisions that a replaying follower tells again | Looser, since a wrong one went unseen. They must now equal those that were told before. |
| `test_audit` looks an alarm's id up | As strict. Its other test had the same fixed id, and now looks it up too. |
| `ReactorTest`: gathering goes by messages | As strict. The two assertions moved to a test of their own. |
| `TestCluster`, `test_docs` | New abilities, more pages, and the same assertions. |

## Checks changed after f5ccb033

These were read as diffs, up to 77a8f550.

| change | verdict |
|---|---|
| `AlarmOfAMatch` counts each match's commits under its first text | Stricter. It judges only sums once a run has had any fault, even one that ended long before. |
| `AlarmsKept` sums the alarms of a rule that an edit added | Justified, since a count for each text is wrong for such a rule on readings. It is looser for an added rule that takes events: the record lacks the rule, so counts that move between texts which differ only in numbers go unseen. |
| `LimitAlarmTest` mutes the sensor between two late readings, and its gateway answers every probe | As strict, with the same assertions and two more tests. The fixture would otherwise answer a probe without the reading that it still holds. That a real sensor sends it is assumed here, and not shown. |
| 89dda922: `LinkTest`, `ScriptedPeersTest`, `TestLog` | Each only adds assertions. The bounds for a dead leader stay beside those for a live one. |
| `SimulatedController` reports a relinquish that uncovers another writer's value as a change | Justified, since Rouse did not write that value. Such a relinquish is no longer judged as a write, so its moment is not checked. Erasing the other's value is newly checked. |
