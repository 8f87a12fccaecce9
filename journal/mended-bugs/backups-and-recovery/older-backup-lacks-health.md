# After an older backup, rules on `health` still fired at `resume`

**Found by.** The author of the fix for `health-rules-fire-after-restore`.

**Showed.** As that bug did, when a backup without health went into empty coordinators (P25, P70).

**Cause.** The bag `health` is empty until the devices have joined, and the file has nothing to fill it with. A rule took "not yet known" for "not so".

**Passed over.** Calling each device ok would be as wrong for one that had failed. A flag in the device's shard would not reach a rule of another building.

**Fix.** A restore notes each device that it leaves without health as `UnknownHealth`: a tuple of its name alone, which no line fits, no client sees, and the first diagnosis replaces.
It is fed to other buildings with the rest of the bag. While a `when` line reads such a device, the rule begins no match that rests on a `none` of it, and ends no fired match for lack of its tuple.
A match that holds whatever the device turns out to be fires at once.

**Cost.** Such a rule waits after `resume` until the device has joined, or is called silent or unreachable; a `none` on a whole building waits for its last device. One new logged field.

**Not covered.** The note needs cluster version 3. A line on `health` among a rule's actions, or in a client's transaction, finds no tuple, as for any device that has not been heard yet.

**Tests.** `RestoredDevicesTest`.
