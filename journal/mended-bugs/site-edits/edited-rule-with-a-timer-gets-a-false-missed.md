# A rule that was given a timer got a `missed` for a match that it had tried

**Found by.** The tester of the fix for [edited-rule-gets-a-false-missed](edited-rule-gets-a-false-missed.md), on real processes.

**Showed.** A rule with aborted attempts on record was edited to `when for 10m`. Its match ended, and was recorded as `missed`.

**Cause.** The new text took the match over as untried.

**Fix.** It takes over that there is a record.

**Cost.** None.

**Test.** `MissedTest.aMatchThatAnEarlierTextOfItsRuleTriedIsNotMissed`.
