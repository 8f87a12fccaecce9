# A unit that came back under another name had lost its latch

**Found by** a trial of 0.5.0 on real processes.

**Showed.** One edit removed a latched gas valve, and the next put it back with a corrected name. A waiting rule opened it.

**Cause.** Its commands were kept for the unit, but its latches for the old name.

**Fix.** A removed unit keeps its latches, in backups too. Removing a latched device needs `--abandon-holds`. See [the decision](../../decisions/site-edits/owed-work-through-edits.md).

**Cost.** The field `Standing.latches`, from cluster version 7, and a new refusal.

**Tests.** `RestoredDevicesTest#aUnitThatABackupsSiteLacksComesBackLatchedAndOutOfService`, `OwedThroughEditsTest#aRemovedUnitComesBackLatchedAndOutOfService`, `#anEditThatWouldEndALatchIsRefused`.
