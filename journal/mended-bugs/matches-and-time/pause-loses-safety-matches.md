# A pause swallowed safety matches

**Found by.** The review of 0.2.0.

**Showed.** Smoke and a staff call during a pause left no record and no alarm. Nor did an event that expired in one.

**Cause.** Rules were not reviewed in a pause, and samples were neither logged nor looked at.

**Fix.** `PausedMatch` follows each rule over the bags as they would be with what devices say. At first it saw only a device's first few samples, since a device repeats those until they are logged. So a paused shard now acknowledges samples, which the resumption would wipe anyway.

A `safety` rule that is due for a second in a pause raises `blocked` before it is `missed`, as at any other time. One on an event raises `missed` at once, since no event outlasts a pause.

**A bug of that fix.** An acknowledged reading was only in the leader's memory. After a failover within the pause its match got no `missed` record, and no alarm at all if the failover came within its first second. The newest readings are now noted in the log (`HeardInPause`, cluster version 3) before they are acknowledged.

**Events that were never heard.** A device that could not be heard in the pause, or that had an event just after `resume`, dropped it in silence when told to join again. The gateway passes on nothing of an old incarnation, so the firmware now reports an overflow as its second sample after the join, and the shard raises an alarm for it. The news is in RAM between the two incarnations, so a power cut just then loses it. Firmware of 0.2.0 does not tell.

**An overflow within the pause.** A device that ran out of room while it was unheard, and was heard again before `resume`, reported its overflow to a shard that acknowledged it and kept nothing. A `safety` rule's event was so lost with no alarm. Such a report now raises `overflow`, until it is acknowledged.

**Cost.** One fact for each sample in a pause.

**Readings that were never heard** have [a file of their own](../backups-and-recovery/unheard-reading-lost-at-resume.md).

**Tests.** `PausedMatchTest`.
