# Pacing outlasted its cause

Also `rule-rests-after-outage`, `rule-waits-for-others-waste` and `moving-value-starves-rule`.

**How it showed.** After 20 s of a rival, a restless reading or a dead fan, a rule was not tried again for 13 minutes to 3 hours, `safety` rules too.

**Cause.** A rule that had failed four times waited until all of the device's waste had drained, whoever had caused it, and no news ended the wait. Giving way counted as failing.
A commit's refund was lost when firings overlapped, and each refusal started the quiet minute again.

**Fix.** `Troubles` notes what each round failed of, where the shard can see that end. After three failures and 0.04 of a day, the rule wakes nobody while the trouble lasts, and is tried when it
has been over for 2 to 7 s. So little is wasted that there is nothing to pay off. `Ration` keeps waste for each cause and each transaction, and paces a rule only by its own.
In the bugs' scripts the rules are back at once, and the last of twelve `safety` rules that share a counter within 0.3 minutes.

`no-match-forgotten` no longer allows for pacing, and the soak's probes excuse `budget` only by the device's meter. In `battery-bound` a commit
now accounts only for its own cost, where one used to lift the limit on waste.

**Still open.** A failure whose end the shard cannot see, such as heavy loss on a path that still answers, is paced by its cost, for minutes. Only a try could show that it is over, and tries are what the
battery table rations. A client whose deadline was too short is also still told `budget` after it has made it longer. And a more urgent rival that has eased to once in 2 s
still counts as one: the rule was back after 29 s. `PacingLimitsTest` has those two as expected failures.

**Cost.** A rule in trouble has more aborted attempts on record, which wake nobody.

**Test.** `RationTest`, and the two tests in `BatteryRationTest` of a rule that is back within ten seconds. `DeadRadioTest` has the dead fan.
