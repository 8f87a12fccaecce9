# One match fires twice when it passes to a detector that is heard late

**Found by.** The tester of the fix for [when-for-over-two-detectors-is-missed-in-silence](when-for-over-two-detectors-is-missed-in-silence.md). Release 0.2.0 has it too.

**Showed.** Smoke passed from one detector of an `rd any` to the next while their gateway was down. Four rooms of six got a second commit, and with a timer some got a false `missed`.

**Cause.** The first one's `false` was logged before the second one's earlier `true`, so the bags showed a gap that never was.

**Fix.** If by the readings' own times the lines have held since the last match ended, that match goes on as fired (`FiredMatch`). The first fix left four cases.

| case | now |
|---|---|
| The leader changed in between | The ended match's mark is logged with the rule's past. |
| The overlap was under a second | Any overlap counts. The times are a better guess than the order of arrival, however close. |
| A third detector was heard first | After an end that is heard late, the next firing waits up to 4 s, in which the devices of a cell repeat their backlogs. The bridging reading also stops a timer, or a firing that is not decided yet. |
| The match passed on in a pause (found by reading) | Devices join one by one after it, so an end counts only if what the pause heard shows it too. |

**Cost.** That wait, and a mark in the logged past of each rule on several bags.

**What is left has no fix.** Detector 2 is cut off and sees smoke. Detector 1 clears, and then detector 3 sees smoke. The shard hears just the same if detector 2 is dead, or saw nothing, and then it must fire (P27).
No wait is long enough for both. The same holds for an outage of all coordinators: nothing says how long it was, so a reading's age cannot be set beside a time from before it.

**Now reported, and stated as a limit.** With [the timeline](../../decisions/rules/match-timeline.md) the second commit says that it may be a repeat and names the unheard detector, and the alarm `repeat` follows when that is heard.
A rule below `safety` names it only if it is known to be out of reach.

**Tests.** `LateReadingsTest.aMatchThatOnlyACutOffDetectorBridgedFiresAgainInDoubtAndIsLaterNamedARepeat`, and `PausedMatchTest.aMatchThatPassesToAnotherSensorInThePauseDoesNotFireAgain`.
