# `when for` counted a pause in the middle of a long survey

**Found by.** The tester of the fix for [modbus-timer-counts-unread-time](modbus-timer-counts-unread-time.md), on real processes.

**Showed.** With 15 requests to a survey, a pause of 10.5 s left no gap, and the rule committed 4 to 5 s after the drive became hot.

**Cause.** A survey was allowed 1 s for each request in sum, so one answer could use them all.

**Fix.** Each answer is allowed 1 s by itself.

**Cost.** None.

**Test.** `WiredFanTest.aTimerBeginsAgainWhenTheGatewayHasHungInTheMiddleOfASurvey`.
