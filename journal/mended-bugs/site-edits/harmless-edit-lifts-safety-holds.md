# An edit that `plan` called harmless lifted holds and lost events

**Found by.** A tester of the operator's tools, on real processes.

**Showed.** An edit gave one output its first `initial`. `plan` said that it had no effect. The `apply` ended a `safety` hold of 55 s and one on a `momentary` point, and emptied the device of events. A slip in a `max` that was rolled back did the same.

**Cause.** Both make the device join again. The guard for holds knew of that only for wired equipment, and only for brief holds. `plan` did not even name those, since it left out when each hold began.

**Fix.** `apply` and `rollback` refuse either edit while the device has such a hold, or an event that never expires, and `plan` names them. It no longer lists a first `initial` as having no effect.

**A second look.** A tester of this fix lost the same by a slip in a radio device's `gateway` or `hardware_id`, which was rolled back. Those are now refused likewise, so a dead unit with such a hold
or event needs `--abandon-holds` to get a new id. `rouse replace` is not refused.

**Not taken.** Sparing the join: a device can be given a first value only in a snapshot, and the shard passes over its samples in a mismatch. Refusing for events that expire would make an edit of any busy reader a matter of luck; those are lost, as the manual says.

**Cost.** Such an edit waits for up to a minute, for a `release` or a `get`, or needs `--abandon-holds`. It is also refused while the building has no leader to ask.

**Test.** `JoiningEditTest`.
