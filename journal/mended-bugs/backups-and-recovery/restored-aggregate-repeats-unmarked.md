# A repeat on an aggregate was not marked after a restore

**Found by.** The author of an earlier fix of restores.

**Showed.** A `safety` rule on a `max` had fired in the backup. It fired again after the resume, without `may_be_repeat`.

**Cause.** The aggregate has no value until its sensors report. That ended the match, and the next passed for a new one.

**Fix.** `RestoreWait` notes the aggregates that wait for restored sensors. The next commit is marked, unless their new values first show no match.

**Cost.** Such a firing is marked even if the backup had none, since the lost cluster may have fired later.

**A failover** between the sensors' reports and the firing lost the note at first. The match's mark now holds it, from cluster version 5.

**Test.** `RestoredReadingsTest.aMatchThatHadFiredInTheBackupIsInDoubt`.
Its `aRepeatOnAnAggregateIsMarkedThoughItsLeaderFailsBeforeTheCommit` failed before the mark held the note.
