# A late press that was served was also recorded as missed

**Found by.** The tester of the fix for [event-with-a-second-line-is-missed-in-silence](event-with-a-second-line-is-missed-in-silence.md), which brought it.

**Showed.** A token was borrowed three times while one press waited for its gateway. The rule committed, and had three `missed` records and an alarm besides.

**Cause.** Each stretch in which the press stood beside the token counted as a match.

**Fix.** An event that the rule takes is one match for as long as it waits. It is missed only if the bags never showed it with the other lines.

**Cost.** None.

**Test.** `LateReadingsTest.anEventIsOneMatchHoweverOftenTheOtherLineCameAndWent`.
