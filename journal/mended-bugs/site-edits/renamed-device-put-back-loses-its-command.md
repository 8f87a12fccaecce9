# A unit that was put back under another name lost its last command

**Found by.** An independent test of edits to a running site.

**Showed.** A running fan was renamed and then dropped. A rollback past both edits stopped it.

**Cause.** The shard kept a dropped output's command under the device's name, while the catalog knows a returning unit by its hardware id.

**Fix.** From cluster version 5 the commands are also kept under a name made of the hardware id, which counts first. Snapshots and backups carry that like any other departed device, so no format changes.

**Cost.** One more small record for each removed unit with outputs. A unit that was removed before the upgrade is still known only by its last name.

**Tests.** `SuccessionTest#aUnitThatIsPutBackUnderAnotherNameKeepsItsLastCommand`.
