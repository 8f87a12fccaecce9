# Rolling back a first `hardware_id` named a unit that does not exist

**Found by.** The tester of the fix for [rollback-of-rename-readmits-old-unit](rollback-of-rename-readmits-old-unit.md), on real processes. 0.2.0 does the same.

**Showed.** A device was given a mistyped id, and the edit was rolled back. It became unit 2, which was in neither version, and commands ended `unreachable`. Nothing said why.

**Cause.** Another id counts as a replacement, and a unit that was replaced was never let back in by its name, since it may have been stolen.

**Fix.** Files that have been in force, as in a rollback or a restore, mean the last unit that was named after the device. That is what they already meant where they list the id. A unit that `rouse replace` has
shut out is never that one. New files that only leave the id out could be a slip, so they are refused, with both ids.

Refusing the rollback too was passed over: nobody could then go back past that edit, or restore a backup from before it.

**Cost.** That refusal, which `plan` does not foresee, since it does not know the units that have left.

**Tests.** `HardwareIdTest`.
