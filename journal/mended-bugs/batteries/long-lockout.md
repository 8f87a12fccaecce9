# Pacing outlasted its cause

Also `rule-rests-after-outage`, `rule-waits-for-others-waste` and `moving-value-starves-rule`.

**How it showed.** After 20 s of a rival, a restless reading or a dead fan, a rule was not tried again for 13 minutes to 3 hours, `safety` rules too.

**Found by.** The review of 0.2.0. The second part by the authors of the first fix, the seeded simulation and the independent check.

**Cause.** A rule that had failed four times waited until all of the device's waste had drained, whoever had caused it, and no news ended the wait. Giving way counted as failing.
A commit's refund was lost when firings overlapped, and each refusal started the quiet minute again.

**Fix.** `Troubles` notes what each round failed of, where the shard can see that end. After three failures and 0.04 of a day, the rule wakes nobody while the trouble lasts, and is tried when it
has been over for 2 to 7 s. So little is wasted that there is nothing to pay off. `DeviceBudget` keeps waste for each cause and each transaction, and paces a rule only by its own.
In the bugs' scripts the rules are back at once, and the last of twelve `safety` rules that share a counter within 0.3 minutes.

`no-match-forgotten` no longer allows for pacing, and the soak's probes excuse `budget` only by the device's meter. In `battery-bound` a commit
now accounts only for its own cost, where one used to lift the limit on waste.

**Cost.** A rule in trouble has more aborted attempts on record, which wake nobody.

**Test.** `DeviceBudgetTest`, and the two tests in `BatteryRationTest` of a rule that is back within ten seconds. `DeadRadioTest` has the dead fan.

## What that fix left

Each test is in `PacingLimitsTest`, and was seen to fail without its fix, except where the row says otherwise.

| how it showed | cause | fix |
|---|---|---|
| A client whose deadline had been too short was told `budget` after it had made it longer. | Its failures counted whatever time they had had. | A try with 1.5 times the time of any that failed goes. From 10 ms to 25 s that allows about twenty. |
| An urgent rival eased to once in 1.9 s, and the rule was back only after 29 s. | Only 2 s without a sign ended a trouble. | `Easing` averages the gaps between signs. At 2.5 times the average of the last failure, the rule has three more rounds. |
| Soak seed 8002988: a `safety` rule with `none` on an event point was not tried for over 90 s. | After a power cut of both, the shard expired events that the device went on timing. The device's refusals were taken for a restless reading, which seemed calm at once. | They are a trouble of their own, which ends when the point's `expires_s` has passed. That may be later than the device's own end by the events' age before the cut, which nobody knows. |
| Soak seed 8016456: the same, for a rule on a restless sensor. | An attempt waited for the calm until just before its deadline, and was cut off while voting. That counted as a wrong try, and cost a device of 0.3 µA over 0.02 of a day. | A dear try needs a second of its deadline, and the first failure of a new kind does not count. Only the seed shows this. |
| Independent check, seed 9103: a rule fired 110 s after its last reading. | Not a failure. Clients had read its sensor until the level was past 1.62, and the rule was slowed as if it had spent that itself. | Rules on readings go by the level less a low estimate of what commands have added, which is logged. |
| By reading: a rule that was mended by an edit stayed paced. | Its failures were kept under its name. | They are kept under its text. No test shows this. |

**Cost.** Each easing and each longer deadline may waste a few more tries, within the table. Rules on readings can now take a device 0.7 of a day nearer to the level at which commands are refused.

## Still open, and why no fix is possible

Take a path that loses so much that rounds fail, though its device still answers. Nothing is sent over it between tries, so a run in which the loss ends
looks to the shard and the gateway exactly like one in which it goes on. To be back within 10 s in the first they must wake the device every 10 s in both.
The cheapest exchange that asks for a vote costs about 450 µC, which makes 162,000 µC in an hour, and a quarter of the default allowance is 129,600. On such a path it costs more.
So one of the two promises must give. The battery's is kept, since a flat device serves no rule.

## How it was mended

[The breaker](../../decisions/devices/breaker.md) pings a device whose vote came late, every 20 to 80 s, and tries the rule once an answer is prompt. The proof above stands, so the promise is now 10 s for an end that can be seen,
and otherwise as often as the table allows. The test that asked for 10 s with nothing to see is replaced by `BreakerTest` and `PingsTest`. A cause that not even a ping shows still waits for its last round to be paid for.
