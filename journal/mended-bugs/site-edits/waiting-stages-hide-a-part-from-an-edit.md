# Waiting stages hid a part from an edit

**Found by** reading 0.5.0, and shown in the simulation.

**Showed.** With 10,000 older stages waiting in its building, a device that was owed a command could be removed with no refusal.

**Cause.** `apply` looked at the oldest 10,000 locks of all kinds.

**Fix.** It asks for the left-out, pending and overdue ones in turn. `plan` still lists only those among the oldest 10,000.

**Cost.** Two more questions to each building that loses a device.

**Tests.** `OwedThroughEditsTest#tenThousandOlderStagesHideNoLeftOutCommandFromAnEdit`.
