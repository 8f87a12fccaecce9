# A replay lost the readings of a renamed sensor

**Found by.** An independent test of `rouse replay`.

**Showed.** An edit that only renamed a sensor showed as a rule that never fired.

**Cause.** Readings had the names in force, and the edited run passed over names that it lacked.

**Fix.** The replay takes the renames of devices and [rules](../../decisions/site-edits/succession-of-rules.md) from the preview that `plan` uses, and compares by the names in force.

**Cost.** None. Readings from before a rename that is already in force were [left out too](replay-omits-in-silence.md).

**Tests.** `ReplayTest#renamedDevicesAndRulesDoTheSame`.
