# Shelving one alarm silenced all of its rule's

**Found by.** An independent test of alarms, on real processes.

**Showed.** With a storeroom's emergency call shelved, the theatre's opened as shelved and was never posted.

**Cause.** A shelving went by kind and subject, while alarms were also told apart by their texts.

**Fix.** A shelving has its alarm's `AlarmKey`. Once the cluster version is 5, the leader narrows each older one to the alarm whose id it has.

**Passed over.** Letting a shelving cover texts that differ only in numbers. Rooms and beds have numbers too.

**Cost.** A rule whose text shows a reading raises another alarm in its next match, and that one is not shelved.

**Test.** `AlarmCauseTest.aShelvingCoversOnlyItsOwnAlarmAlsoWhenThatOpensAgain`.
