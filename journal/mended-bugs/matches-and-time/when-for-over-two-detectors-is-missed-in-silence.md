# A `when for` that passed from one detector to the next was missed in silence

**Found by.** The tester of the fix for [when-for-with-a-second-line-is-missed-in-silence](when-for-with-a-second-line-is-missed-in-silence.md), on real processes.

**Showed.** Two detectors saw smoke for 8 s each, 13 s in all, while their gateway was down. `when for 10s` left no record if one's samples all came before the other's.

**Cause.** The timer saw two short matches. `Hindsight` saw the whole, but left alone any match of which the bags had shown a part.

**Fix.** For a rule with a timer, it leaves a match alone only if the timer has run out or begun again since.

**Cost.** None.

**Test.** `TimedMissTest.aMatchThatPassesFromOneDetectorToTheNextIsTimedWhole`.
