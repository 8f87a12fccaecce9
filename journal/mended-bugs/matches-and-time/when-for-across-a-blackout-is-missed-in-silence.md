# A `when for` whose timer ran across a blackout was missed in silence

**Found by.** A tester of the core, on real processes.

**Showed.** Smoke lasted 25 s under `when for 15s`. All coordinators lost power 2 s into it, for 50 s. There was no record and no alarm.

**Cause.** The steady clock does not count such an outage, so the sample that ended the match was dated before its beginning.

**Fix.** The mark also holds the date of the match's beginning, and notes that it has crossed an outage. Such a match gets a record however short it seems, which says "may have missed a match".
At first the miss was sure if the match was long by the date. That gave [false records](rare-histories-get-a-wrong-record.md) (seed 700130).

**Cost.** Two logged fields of cluster version 3. A `safety` match that was too short, and crossed a blackout, raises an alarm.

**Test.** `TimedMissTest.aTimerThatWasRunningWhenAllCoordinatorsWentDownIsNotForgotten` and `ifOnlyTheDateSaysThatItWasShortAPersonIsTold`.
