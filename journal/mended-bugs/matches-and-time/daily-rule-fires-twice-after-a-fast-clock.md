# A daily rule fired twice when a fast clock was put right

**Found by.** A tester of the core, and the independent check's drill `once-a-day` (seed 41001).

**Showed.** A rule for the hour 12 fired at 12:40. The clock ran an hour fast for 20 s and was put right at 12:41, and the rule fired again.

**Cause.** A match that has fired covers each minute that the clock shows while it lasts. A step forward shows only the minutes at which a rule turns, so 12:41 to 12:59 were not covered.

**Fix.** A step forward covers the minutes that it passes over.

**Cost.** None.

**Test.** `DailyRuleTest.aClockThatRanFastAndIsPutRightDoesNotBringTheHourAgain`.
