# A rename called people for an acknowledged alarm

**Found by.** An independent test of renames, on real processes.

**Showed.** After a fridge or a rule was renamed, the webhook posted its acknowledged alarms under `opened`.

**Cause.** The webhook took a new subject under an old id for another alarm, as after a forced recovery.

**Fix.** A new subject is no news if the alarm was acknowledged and still is.

**Cost.** The receiver learns the new name only with the alarm's next change.

**Test.** `WebhookTest.anAcknowledgedAlarmCallsNobodyWhenItIsRenamed`.
