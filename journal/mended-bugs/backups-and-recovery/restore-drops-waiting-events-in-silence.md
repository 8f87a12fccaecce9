# A restore dropped waiting events in silence

**Found by.** A trial of backups, on real processes.

**Showed.** A bed's call that never expires waited for a porter. After a restore it was gone. `compare` said that the device agreed, and there was no alarm.

**Cause.** A load emptied each device's bag, and both the comparison and the join's alarm looked only at that bag. A backup had no events.

**Fix.** A load keeps the events that the shard has. A backup has those that never expire, for a shard that has not seen their incarnation. The comparison asks the device for each, and then whether it has any others. Those that it has are listed as `waiting`, and kept. Any other raises `overflow`. [The decision](../../decisions/replication/events-through-an-epoch.md) has the options.

**Cost.** Cluster version 7. `resume` needs `--yes` while such an event waits. The comparison asks one more question for each point whose events never expire, and after a restore or a forced recovery for every event point. So a dead button can be `unheard`.

**Not changed.** An event that only a lost cluster had heard of is lost, with the alarm: a device does not repeat what has been acknowledged. If it is one that expires, and `resume --yes` comes before any comparison has asked its device, there is no alarm.

**Tests.** In `RestoredDevicesTest`: `aWaitingEventOutlastsARestoreAndIsTakenOnce`, `aRestoreBringsBackNoEventThatWasTakenAfterItsBackup`, `anEventThatOnlyALostClusterKnewOfIsNotLostInSilence` and `aRuleServesTheEventsOfBeforeAndDuringARestoreOnceEach`.
