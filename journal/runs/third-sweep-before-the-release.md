# The third sweep before the release of 0.5.0

The sweep ran at `4d52a3f68`. These failed: 7 of 5,000 `soak` seeds, 3 of 2,000 with `--rooms`, 7 of 5,000 with `--plant`, and 5 of 300 with `--rough`.
This entry traces ten of them.

## Mended

**An interlock waited for an answer that was never sought** (`--plant` 113700277, with no fault). A `safety` stage waited 24 s, until its points were no longer kept, and two `safety` rules were blocked behind it.
A brief hold counts until its device has answered a probe. The device had no wake-up receiver and was attentive, so its gateway answered each probe for it, and the shard rightly took that for no answer.
The wait lasted until something else made the gateway meet the device. The shard now sends an attentive device a routine probe, which the gateway passes on.
Having the gateway heed `wants_a_frame` here would do too, but would need a new gateway. The test is `PumpAndValveTest.aDeviceThatStaysAttentiveIsAskedWhetherItsBriefHoldHasEnded`.
`--plant` 113701806, in which a device turned ten attempts away, seemed to pass by this mend. [It passes by a change of the check](changed-tests-before-0.5.0.md#a-second-reading), and the mend does not touch it.

**A `safety` match left no record** (`--rooms` 313700149). A jam held a sensor's readings back until its building was paused. The rule was in another building, which put them after the end of the unfollowed time, and forgot their own dates.
A line with a fixed pattern was already doubted for that. One that only gives a value to another line was not. Such steps now keep their own times, and the rule may have missed a match if the other lines fitted that value then.
The test is `PausedTimersTest.aReadingThatIsHeldUpUntilItsBuildingIsPausedIsOnRecordInAnother`.

## The check was wrong

| seed | what happened | the check now |
|---|---|---|
| 131704867, `once-a-match` | A release uncovered an older hold, which stood against the rule's `none` for 2.5 s. So there were two matches. The check knew only of new holds. | Counts a hold that the device really acted on between the two commits. |
| 131702443, `no-early-events` | A `get` in `do` took events that do not fit the rule's `when`. The check judged them as if they had set the rule off. | Judges only events that fit `when`. |

`PlantSeedsTest` has a case of each, which the old check rejects.

## Open

| seed | cause | why it stays |
|---|---|---|
| `--rooms` 313700482 and 313700689, `honest-doubt` | The sensor had answered after the last match ended. Then the shard's watermarks were cleared, as `Watermarks.followPlan` does at any edit of the site, and the next match came within 4 s, before the sensor's next window. The commit was right, and was needlessly marked. | Keeping a watermark for a name that has passed to another device would hide a real doubt. |
| `--plant` 413701045, `honest-doubt` | The match came back 2.9 s after it broke, within the other sensor's wake period, so the doubt was fair as the attempt began. The attempt then took 4.8 s, and the check counts to the decision. Read from the record only. | The mark errs on the safe side. |
| `--plant` 413701634, `held-together` | Two holds ended 1.035 s apart. The late device dated the start 18 ms before it acted, which was 1.02 s after the decision, behind a slow gateway link. So the second was lost before the gateway, and `StageStarts` seems not to be the cause. | The promise needs round trips of under a second, and this one took 1.36 s. The check allows for that, but for 15 ms too little. It is unchanged. |
| 131704655, `action-bound` | After a jam of 87 s, a device three hops out with no wake-up receiver applied its part 20 s after the jam ended. Its limit is 11 s. | A time limit, like [sleepers-after-an-outage](../open-bugs/sleepers-after-an-outage.md). |
| 131700540, `no-progress` | The seed has a `safety` rule that sets itself off ten times a second, and latches and holds an output each time. The probe of that output is rightly refused. | The probe does not allow for such a site. It is unchanged. |

The three `--rooms` seeds also fail at `dcab09951`.

Eight more seeds failed checks of progress. 131701430, and `--rough` 312000025, 312000166 and 312000254, failed `no-rule-starved` on a wide read. The first has 60 far devices whose frames collide, as in [wide-read-never-commits](../open-bugs/wide-read-never-commits.md).
131700774 and `--rough` 312000214 (`slow-recovery`), and 131703701 and `--rough` 312000198 (`battery-bound`, over by 3 and 5%), were not traced.
