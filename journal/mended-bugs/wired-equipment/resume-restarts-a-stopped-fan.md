# A resume starts a fan that was stopped at its panel

**Found by.** A review of restores, by reading.

**Showed.** On real processes with mock equipment, a fan was stopped at its panel after a backup. The cluster and the gateway's disk were lost, and `resume --yes` wrote 60 to it.

**Cause.** A backup leaves out what the gateway had written. With no record of a register, the gateway took the join for a first one, at which anything may be written over.

**Fix.** Equipment that has had an earlier incarnation, and of whose outputs the log has never heard, joins as if overridden wherever the gateway has no record. A register that shows its command is in order at once. Any other waits for `rouse hand-back`, under the alarm `override`. Putting the record into backups was passed over, since earlier backups would still lack it.

**Cost.** After such a loss, equipment that was commanded since the backup needs a hand-back too. `compare` still says only `blank`.

**Test.** The case of this name in `checks/bugs`, and `OverrideTest.aStopIsNotUndoneByANewClusterAndAGatewayWithoutFiles`.
