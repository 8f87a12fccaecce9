# Are the tests that 0.5.0 changed as strict as before?

A change to a fault test or a checker must be checked by someone who did not write it. This is that check, of the diff from 0.4.1, and mostly by reading. [The check of latches](latch-check-confirmed.md) has its own.

## Weaker, and tightened

| Change | What could pass | Now |
|---|---|---|
| `EventsInOrder.mayBeSuperseded` | Any earlier commit of a rival excused any `superseded`, even a stop that an older start had superseded. | The rival's event must follow one that the rule never took. Two spoiled records. |
| `RadioFiguresTest`: 4 of 8 became 18 of 48 | A build that serves 40% passed 69% of the time, against 41%. | 22 of 48, which is as strict for any rate up to 45%. The build serves 26. |
| `test_upgrade` lost its upgrade from 0.3.0 | Nothing opened that release's disks. | A test stops every node, and starts them on the new release. |
| swapped-rooms-fire-again watched 5 s, not 10 | A later firing. | 10 s. |
| `DisabledThroughEditsTest` reset its fan before it looked | A firing during the rename, after an accepted order. | It looks first. Its order is refused at present, so that branch does not run. |

## Weaker, and left

| Change | What can pass |
|---|---|
| rule-starves-beside-a-waiting-stage lost its `@KnownBug` | Its seed has moved. Nothing shows the bug, or its end. |
| `HonestDoubt.hadYetToJoin` | A timed rule with no room timeline may doubt for 45 s after a first join, which is all of a short seed's traffic. The seed's match broke 2 s after the join. |
| `JudgedRoom.skipsMinutes` | A timed rule on a schedule has no room timeline in a run that starts summer time. `SkippedHourTest` covers it directly. |
| `HonestDoubt.wasUnheard` and `RuleWatch.failed`, for aggregates | They follow the manual, but have no spoiled record. |
| `HeldReads.wasBroken` and `keepsOut` | Any hold against a line excuses a firing or a wait, also one beneath a lasting hold. `wasBroken` counts another building's too. The ruling needs less. |
| `MqttDevicesTest` waits 40 s for 20, and 15 s for 5 | A slower repeat, which the back-off intends, and a slower end of a `fault`. |

## A check that was wrong

Soak seed 230 failed `honest-doubt`. Commits began and ended a match on an actuator's value while the rule's sensor had yet to join, and the doubt was recorded 27 ms after the join. That is honest. A first join excused it only for a timed rule, or one with a room timeline, and the lossy path that used to excuse it no longer does.

Such a rule may now doubt for 2 s after a first join. `RoomTruthTest` has a legal and a spoiled record. This review made the change, so it has had no second reader.

## Changed with the promise

| Change | Why |
|---|---|
| The tests, cases, judges and planted bugs of "nothing older undoes a `safety` put". `resets` in others, the soak's operator, `enough-commits`, and upgrade runs' puts. | Ruling: a `safety` put latches. |
| `EarlierDiskTest`, `GatewayAsWitnessTest`, `DirectoryMemoryTest` | Ruling: a lone coordinator needs a witness. Same limits. |
| `under holds` in `PausedTimerTest` and the final probes | Ruling on `rd` of an actuator. |
| `HeldTogetherTest`, and `may end apart` elsewhere | Ruling on paired timed holds. |
| Five expected failures that now assert the safe side | Ruling: they are limits. |
| `AlarmsKept`, and `measured` in tests | Ruling: each tuple gets its alarm. Declared numbers are counted as before. |
| rejoin-drops-events, `PausedMatchTest` | No ruling. The loss is told by an alarm, and not prevented. |
| swapped-rooms-fire-again | No ruling. The edit is refused until its author accepts the firings. |
| `BackupContentsTest`, `SeededAlarmsTest`, an edit in `AlarmCauseTest` | No ruling. People are called again where an acknowledgement used to last. |
| `in_doubt` in wired tests, `no-false-override`, `TakingBackTest`, `FailedRequestsTest` | No ruling. A doubtful start waits. The old assertions stand under `write`, and the excuse has spoiled records. |
| `SiteDeviceServerTest`, and BACnet slots in two cases | No ruling. A repeat after its answer runs twice, and slots 3 to 7 are closed. |
| MQTT tests of counters and echoes, and the echoing LoRaWAN bridge | No ruling. Those set-ups are refused, and tests show that. |
| Tests of protocol 3 | It is not served, and a test shows that. |

## As strict, or stricter

`no-silent-miss`, `fresh-votes`, `match-timing`, the silences of `honest-doubt`, `Witness.readAgainUs`, `OneResult.earliestStartUs`, judge/missed.py, `ValveJudge`, dropped parts of rules, unknown ages in the record, `FakeDrive`, `LateReportsTest`, `MovedRuleTest`, `ModbusPortTest`, `LifeTest` for `LostLogTest`, compared-number-hides-under-another, and the other expected failures that now pass unchanged.

## A second review, of later changes

| change | verdict |
|---|---|
| `LongShortageTest` lost a `@KnownBug` | Stricter. It does not close gateway-overload. |
| `BatteryRationTest` reads `under holds`; `FieldTest` expects `blocked`; `FrozenNodesTest` says `may end apart`; bacnet-write-to-a-point-just-closed resets its latch | Each follows a changed promise. The latch alone may now refuse that case's write. |
| `test_people`, `test_upgrade`: the new version numbers | As strict. |
| `HonestDoubt.hadYetToJoin` allows 2 s after a first join | Narrowly weaker, and a sound correction. |
| `WideRulesTest`: seed 8820023 is an expected failure | **Weaker, and not accepted.** Either the system serves it again, or a test over fixed seeds holds it to the rate of 0.4.1. |
