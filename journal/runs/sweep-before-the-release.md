# A sweep before the release, and what its seeds showed

At `dcab09951`: 5,000 ordinary seeds from 131000000, 2,500 of `--plant` from each of 113000000 and 413000000, 2,000 of `--rooms` from 313000000,
and 300 of `--rough` from 311300000. Each seed that failed a check of safety or truth was played with its record, and its rule's timeline printed where need be.
Those that only overran a limit on the radio are not traced here.

## The system was wrong

| seed | check | cause | fix |
|---|---|---|---|
| `--plant` 113000232 | `out-of-service` | The home's branch had its vote, and waited for another building. Nothing judged it again, so it committed 8 ms after the order's answer. | The order stops each branch on the device that has made no promise. The first try missed those that only read it. |
| `--plant` 113001840 | `fresh-votes` | The leader stood still for 4 s between a decision and the log's next beat. A vote's wait was counted from the beat. | It counts from the decision. |
| `--plant` 113000496 | `true-absence` | A gateway that woke from a pause read the pongs that it had overheard for its backup, and took the sleeper's phase from them. Half a minute later it sought the healthy device in vain, and `if able` left it out. | Such pongs are dropped, as samples were. Of 24 lengths of pause, 22 failed before, and none now. |
| 131002678, 131002313 | `no-false-miss` | A `none` seemed met until its sensor's first reading. | Such a match is settled with no record. Leaving it unsettled was not enough: the next leader recorded it. |
| `--rooms` 313000268 | `no-false-miss` | After a boot, one point's new reading stood beside another's old one for microseconds. A rule on one bag was always sure. | It may have been missed. The steps of the gap are kept until both points are heard. |
| 131000131 | `no-silent-miss` | A sensor came back fitting, and another line ended 36 ms later. That was too brief to count, though it may have held all through the gap. | It may have been missed, as for a rule with a timer. |
| `--rooms` 313000150 | `no-silent-miss` | After an edit, an alternative that fits now is presumed to have done so all along. That swallowed another's late match. | It may have been missed. |
| `--rooms` 313000174 | `no-silent-miss` | A `safety` rule's event was met for 18 s, and heard only afterwards. It was discarded as early, with no alarm. | It raises `missed`. |
| `--rooms` 313000525 | `no-silent-miss` | A timer ran into an outage of all coordinators, its sensor was wiped, and another alternative fired. | What came before the takeover may have been missed. |
| `--rooms` 313001324 | `no-silent-miss` | A match came due in a pause, and its timer began again at the resume. An edit then found no debt to hand on. | The old text records that it may have missed it. |
| `--rooms` 313000939 | `honest-doubt` | A match was ruled out, and was put in doubt later, when the steps that ruled it out had been forgotten. | No doubt reaches behind the horizon. |

Each has a directed test that fails on the old build: `ReturningSensorTest`, and the newest of `OutOfServiceTest`, `StaleVoteTest`, `FirstJoinTest`, `PausedTimersTest`, `PlantSeedsTest`
and `EarlyEventsTest`. Seed 131002313 has only itself, in `FailingSeedsTest`.

## The check was wrong

| seed | check | what the manual says | change |
|---|---|---|---|
| 131000785, 131001098, 131004128 | `no-early-events` | An event is early if the *other* lines are not met. These failed an `if` that no bag could make true. | Such an event needs no record. |
| 131004243 | `one-result` | Rules keep the order of events if their texts command one output. The newer event's commit took an `else` with no command. | It goes by the texts. |
| `--plant` 413002358, 113001287, 113002145 | `held-together` | A way out begins when the proof's time is up. The check waited for the first stage's jammed valve. | The start is no earlier than the `unproven` record. That is stricter wherever the first stage was prompt. |
| `--plant` 113001346, 113001904 | `held-together` | The margin of a second needs round trips under a second. A slow gateway delivered after 1.03 s, and the holds ended together, 1.003 s late. | While a gateway is slow, the margin grows by what the delivery took beyond a second. |
| `--plant` 413000027 | `no-bag-blocked` | No lesser put may take the place of a `safety` one that waits after `then`. That stage waited for a client's `safety` hold, with the alarm `waiting`. | A bag counts as held while such a stage is being refused. |

## Still failing

Two seeds overrun a limit, and no record of theirs is false.

- 131000042, `no-match-forgotten`: a rule with a deadline of 12 s waited for a hold through two changes of leader. A waiting attempt is not logged, so its first result came after 31.9 s.
- `--plant` 413001648, `true-absence`: a damper counted as silent for 10.8 s after its jam had ended, where the check allows 10. It is untraced. By reading, paced tries can miss two of its windows.

## A second sweep

The same sizes, with each first seed 500,000 higher, after the first ten fixes.

| seed | check | cause | fix |
|---|---|---|---|
| `--plant` 413501182 | `whole-in-the-plant` | A follow-up took every hold of its priority for its own commit's, if its number lay between the commit's and the last stage's. Such a hold lies beneath the last stage's, which is no help if that one has a time. So a put stayed masked while the rest of its stage moved. | An owed op lists the parts of its own commit's holds (`held_in`). |
| `--plant` 113502444 | `left-out` | A stage's line that needed its device was superseded. The line that was left said `if able`, and was left out. | Such a line keeps its words only if all of its device's have them. |
| 131500548, 131501229, 131504073 | `no-silent-miss`, `no-match-forgotten` | A new leader discarded events of unknown standing with no record, since another rule was about to take them. It never did. | They are always recorded. |
| `--plant` 113502489 | `true-absence` | A wiped sleeper joined with a phase 220 ms later than its old one. That passed for a late report, so the old phase was kept. | A new join forgets the phase. |
| `--plant` 113501448 | `true-absence` | A stuttering gateway read a pong 370 ms late, and took that for a new phase. | A pong agrees with the known phase if its wait can explain the difference. |
| `--rooms` 313500320 | `honest-doubt` | The record was true. It named a sensor that was wiped as the match began, 74 s before the other sensor's readings came. | The check counts a match as recent when its last reading came lately. |

`PlantSeedsTest`, `EarlyEventsTest` and `ListenWindowsTest` have the directed tests. Two tries at a whole scenario for the wiped sleeper did not fail on the old build, so it has a unit test.

**Tried and dropped:** calling no sleeper silent until a whole period has been swept. That makes silence independent of the phase, and passed both seeds. But every real death
is then noticed later, also by a `safety` rule with `if able`: 3.4 s for 2.4 at a period of 1 s. At 2 s it was 27 s for 4.2, since a sweep's tries are not counted and nothing
told the shard. A timer would have mended that, and left the cost of a period. So a wrong phase from another cause can still make a healthy sleeper `silent` for a second. Its command then follows, with an alarm.

131503705 (`starved`) and the seeds that failed `slow-recovery` are untraced.

After all these fixes, 1,000 new seeds of `--plant` from 413900000 failed no check of safety or truth. One, 413900925, showed a part as applied after 5.3 s, and is untraced.
Each sweep of 12,300 seeds has found new wrong answers, ten or so in the first and five in the second, so a third probably would too.

## The scripts that reproduced wrong answers in 0.4.1

At `dcab09951`, on real processes, 16 of the 17 pass: `lone-old-disk-serves-a-moved-building`, `rd-passes-a-held-output`, `second-call-raises-no-alarm`,
`blocked-rule-is-silent`, `stop-is-overtaken-by-an-older-start`, `skipped-hour-loses-a-when-for`, `rule-sees-a-reading-before-its-aggregate`,
`zigbee-vacancy-is-a-fault`, `mqtt-command-to-nobody-is-not-repeated`, `zigbee-same-command-blocks-a-valve`, `mqtt-unread-settings-pass-for-safe`,
`modbus-name-lookup-silences-all`, `bacnet-renewed-write-is-dropped`, `suspended-gateway-overruns-a-hold`, `suspended-gateway-trusts-an-old-report` and
`cell-stays-on-its-backup`. [`wipe-drops-logged-events`](../mended-bugs/radio/wipe-drops-logged-events.md) stops in its set-up as before, since it waits for a
`safety` put to supersede a press. So nothing has regressed.

## A third sweep: the order of stages

`--plant` 413700730 failed `then-order`, and the check was wrong. A `safety` put superseded a stage's command with the same value, the next stage rightly ran, and a later proof then failed.
The check took every command of a course that was given up for never done. It now judges one that is recorded as superseded like any other. `PlantSeedsTest.aStageGoesOnPastASupersededCommandThoughALaterProofFails` failed under the old check.

The seeds of matches from the first sweep were mended twice, independently and in nearly the same way. The version that was kept passes the seven directed tests of the other.

## A third sweep: absent devices

Three seeds of `--plant` were traced. In none was the system wrong, and no product code changed.

| seed | check | cause | change |
|---|---|---|---|
| 413701737 | `true-absence`, `out-of-service`, `true-health` | The record was wrong. Two orders waited out a pause of all coordinators, so the damper left service and came back in one instant. The replicas wrote `ok`, `out-of-service`, `ok`, and the merge kept each line where it first stood. A rule read the last `ok`, and the bag `health` ended with it. | The merge keeps a health where it last stood. No check changed. |
| 413700747 | `proofs` | The damper was jammed, was left out, and never heard of its number. At a call for another transaction 13 s later it voted unasked under that number, and was freed in 3 ms. The check counted the lock from the commit. | A left-out device's lock counts from when it was taken, with the same limit. |
| 113701806 | `no-bag-blocked` | A `safety` commit's stage was superseded, so its next stage waited 47 s for somebody to acknowledge `dropped`. That stage owed the damper a put, which no lower put may pass. The manual says both. | The devices that its later stages owe a put count as held until that acknowledgement. One that never comes excuses nothing. |

The order with `"accepted":false` misled at first. Every order has such a line as it is sent, and both of these were accepted later.
`RecordTest`, `WaitsForProofsTest` and `BlockedBagsTest` each have a new case that fails on the old build. The last two also have spoiled histories, which the new checks still catch.
