# Editing a range ended a brief hold on the same equipment

**Found by.** The tester of the fix for [modbus-short-hold-ends-at-gateway-restart](modbus-short-hold-ends-at-gateway-restart.md), on real processes.

**Showed.** A sensor's `max` was changed under a `safety` hold of 40 s on the drive's speed. `plan` named no hold, and the fan started at once.

**Cause.** Such an edit makes the equipment join again, and a join ends brief holds.

**Fix.** `apply` refuses it until the hold has ended.

Weighed and not built: putting brief holds in the snapshot. They are left out so that a door which was released for seconds never opens again.

**Cost.** The edit waits for up to a minute. A lost `--data` folder still ends such a hold, as a wipe does.

**Test.** `WiredEditTest.aRangeIsEditedOnlyOnceItsBriefHoldsHaveEnded`.
