# A review of the tests that changed with held stages and failing plant

Every test and check that was changed or deleted between `8821893f4` and `5d63a756d` was read by someone who had written none of the changes. So were four earlier ones that
[nobody had read](records-bad-days-and-the-chip.md). A change had to be as strict as before, or be demanded by a change of promise.

## Tightened

| Change | What it let through | Now |
|---|---|---|
| `then-order` lets work that began before a course was chosen supersede a stage, after plant seed 203. | The excuse is right for a stage that awaits a proof, which keeps no point. But it also covered the plain stages above the proof. | It covers only the former, and the way out. `ProofsKeptTest` |
| `true-health` and the outages took the log's word that a device was out of service. | A mark with no order, or one that never ended, excused itself and all lateness on that device. | The record has the orders, and each such time needs one that is not long over. `AbsenceChecksTest` |
| `whole-stages`, `then-order` and others skip left-out ops, and leave them to `left-out`. | One `if able` on the device, in any stage, allowed it. `then-order` trusted an op's own flag. No spoiled record had been tried. | Each line on the device in that stage must say it, as promised, and the flag needs such a line. `AbsenceChecksTest` |
| `no-rule-starved` allows a rationed rule five minutes. | That is the manual's figure, but not for `manual` and `safety`, whose first attempt after a quiet minute is never refused. | Those have two minutes. `ProgressChecksTest` |
| `OvertakenByExemptTest` drew only first-stage starts in its new seeds, after seed 101 failed. | A real bug, which [has been mended](../mended-bugs/replication-and-overload/stage-never-outwaits-a-slow-home.md). | All four forms are drawn again, and pass. |
| It looked for the alarm at 6.5 s, and no longer at 12 s. | An alarm that closed while the command was still owed. | It looks at both times. |
| Five planted bugs were not changed with the text that they match. | They could no longer be planted. | They have the new text, but have not been run. |

## Accepted

| Change | Why |
|---|---|
| `LongShortageTest`, `ShortOfTimeTest`, `StagedRuleRateTest` | They were not changed. |
| `FaultSearchTest`, `ShardBenchTest`, `RenamedDebtTest`, and two marks in `OvertakenByExemptTest` | A `@KnownBug` went, and the same assertions or more are demanded. The bench's ideal devices now repeat themselves, which is more load. |
| `CreditGateTest`, the old `IntakeTest` and `RequestTurnsTest` went with their classes. | Their cases are in `ReportGateTest`, `IntakeTest`, `SlowBeatTest` and `LaneTest`. Three have no heir: two on credits, and one on a sample that is logged while it waits at its gateway. |
| `UnreadBatchesTest` was deleted. | It is back unchanged, with its class. No test had noticed that `safety` then waited twice as long. A benchmark did. |
| `SkippedReadingsTest` withholds reports at the leader. | That is where they wait now. Times and assertions are the same. |
| `OwedRoomTest`, `EditUnderWorkTest`, `SlowRulesTest` and `aWithheldStageGoesAheadOnceItIsSafe` make a stage vote again. | They test what happens while a stage lacks its vote, and a held stage has it. The old `EditUnderWorkTest` was run, and fails only at that premise. |
| `withheld` for `dropped` in two tests; withheld commands are promises in `History`, `PutsArrive` and `Commit`. | The promise changed. `then-order` now demands their follow-up, and a follow-up's part needs the alarm too. |
| `WithheldParts` accepts commands that are put off beside a tuple's op. | It is documented, and needs an interlock with exemptions in that building. |
| `one-result` accepts `unproven` and `discarded`; `Binding`, `whole-stages` and `isFullyApplied` know proofs. | `proofs` and `no-early-events` each demand a cause. |
| `RuleWatch` expects no firing for an event that may have been discarded. | Only for a rule that discards them. |
| `safety-stands`, `whole-in-the-plant`, `UnchangedOutputs` and `ReplayedPlant` know deliveries. | A left-out put latches at its commit, and only an interlock may keep a delivery back. |
| `RecordMerge` files a change under a held number with the follow-up. | A change before that follow-up's commit then counts as early, which is stricter. |
| The independent check wants the order across rules only from cluster version 6 in an upgraded run. | 0.4.1 never promised it. Each rule's own order is demanded throughout. The manual did not name the version, and now does. |
| `FailSafeTest` and the examples' tests | The examples have proofs now. The new sensor's loss must be told, and the dampers still never open without the fan. |
| `FirstStartTest` and `lost-cluster-waits-for-a-removed-coordinator` | They demanded the wrong answer. The case now also makes a real restore. |
| `keep early events` in four tests | It is their old meaning. |
| `JournalModel`, and the charge of a firing in the report | Both are stricter. |
| `InspectionTest`, `AccessTest`, `RouteScopesTest`, `MissedTest`, `PlantSoakTest`, `Items`, and constructors' arguments | No assertion is weaker. |
| Planted bugs with new text | Each makes the same mistake, and names the same test or its heir. They were read, and not run. |
| `DeepSleepersTest`'s two expected failures play up to 24 seeds of larger wards. | Their single seeds had begun to pass, and the bugs had not gone. Each leaves out only the other's check. |
| The soak plays seed 84000816 again with an operator, although bags were blocked. | Only if each of them is owed a `safety` put, which no lower put may pass. `then-order` has judged that stage's wait, and the second run must pass everything. |
| The demo's count of devices, and its views of `rouse slow` | The example has a sixth device. The order and the blamed device are now asserted by rule, and by room only the table's form. |
| `priority-array` and the final bags let a snapshot carry out an owed release. | Only for a left-out release of that very hold, and for puts that are owed beside one. |
| `OutOfServiceTest` expects a replaced fan at the owed value. | A released hold no longer comes back, as the promises now say. The other two cases are as they were. |
| `HeldStagesTest` times its faults from a calm run's decision. | It has the same seven moments, and one more assertion. |
| `HoldAfterPowerCutTest` overspends by clients. | It still asserts that the device is spent, and the same bound. |
| The lying gateway claims version 5. | At 4 it would be turned away, and its lies would reach nothing. |
| `benchmarks/slice-record` files an aborted stage under its home. | Each is still judged in one slice. In the wrong one it fails there, so nothing is hidden. |

## Still lenient

- Work that began before a proof's course was chosen is excused however late it commits. The record does not say when it was judged.
- The log's word that a device is silent is not questioned, so a live device could be left out unseen.
- After any fault, `no-early-events` accepts any discard of an event that came.
- A device that is spent at the end of a run excuses its rules from the start.
- An upgraded run that never reaches version 6 is never judged on the order across rules.
- Proofs and the options for early events changed the meaning of many old seeds of `soak`, `--rooms` and `--plant`. No failure was the reason.
- The tightenings above have since had [a second reader](changed-tests-before-0.5.0.md).

## Read afterward, by another reader

`then-order` and `whole-stages` now count a left-out command as a superseder, and `priority-array` and `final-bags` allow a snapshot that has carried out an owed release. Each excuse needs a left-out command on that very output, so other rules are judged as before.
The last two only allow the new snapshot, so no seeded run would notice a released hold that came back. `SettingOrderTest`'s `safety` rule gained `keep early events`, which is what it meant before.
