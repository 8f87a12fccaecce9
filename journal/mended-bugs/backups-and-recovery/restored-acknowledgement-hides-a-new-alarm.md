# A new excursion hid under a backup's acknowledgement

**Found by.** An independent test of 0.4.0, on real processes.

**Showed.** An acknowledged alarm closed after a backup. The backup was restored, the fridge went to 20, and nobody was told.

**Cause.** The restored alarm passed for the same cause, though nothing shows what happened while the backup lay.

**Fix.** A restored alarm calls again if this shard has run the building and no longer has it open, if the backup is over ten minutes old, or if its reading has changed. That last covers a limit's first reading, and a rule that fires with another value.

**Passed over.** Dropping every acknowledgement. A planned move to a new cluster would page everybody for every standing alarm.

**Cost.** People acknowledge some alarms twice. Within ten minutes of a backup, a new cluster still takes a cause that has returned with the very same reading for the old one, [unless it is a limit's](fresh-backup-acknowledges-an-equal-reading.md).

**Test.** `LimitAlarmOutageTest.aNewExcursionDoesNotHideUnderABackupsAcknowledgement`.
