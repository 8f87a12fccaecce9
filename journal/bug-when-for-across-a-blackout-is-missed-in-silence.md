# A `when for` whose timer ran across a blackout was missed in silence

**Found by.** A tester of the core, on real processes.

**Showed.** Smoke lasted 25 s under `when for 15s`. All coordinators lost power 2 s into it, for 50 s. There was no record and no alarm.

**Cause.** The steady clock does not count such an outage, so the sample that ended the match was dated before its beginning.

**Fix.** The mark also holds the date of the match's beginning, and notes that it has crossed an outage. Such a match is judged by the date. That only decides a record, never a firing.
The date may be wrong, so a `safety` rule raises "may have missed a match" even where it says that the match was short.

**Cost.** Two logged fields of cluster version 3. A `safety` match that was too short, and crossed a blackout, raises an alarm.

**Test.** `TimedMissTest.aTimerThatWasRunningWhenAllCoordinatorsWentDownIsNotForgotten` and `ifOnlyTheDateSaysThatItWasShortAPersonIsTold`.
