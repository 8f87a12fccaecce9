# A `safety` rule that waited for a device's health called nobody

**Found by.** The tester of the fix for [older-backup-lacks-health](../backups-and-recovery/older-backup-lacks-health.md), on real processes. That fix brought it.

**Showed.** A backup of 0.2.0 was restored, and a slow sensor had died. Smoke came and went. The rule had a `none` on the building's health, and so waited, with no alarm and no record (P34, P35).

**Cause.** A rule that stood still owed no firing.

**Fix.** `HealthWait` owes one. A match that a change of another bag begins is `blocked` after a second, and one that was there from the start after 15 s more, since most of those turn out to be none. One that another bag ends is `missed`.

**Cost.** The rule still does not act until the device is judged: that device may be the one whose fault is to stop it. A dead one with no wake-up receiver is judged by its heartbeat, and a line on `fault` alone gives it no short one. Calling it silent sooner was passed over, since a live one that is slow to join would then fire rules. The alarms may be for a match that would have proved to be none.

**Tests.** `RestoredDevicesTest.aSafetyMatchThatWaitsForADevicesHealthCallsAPerson`.
