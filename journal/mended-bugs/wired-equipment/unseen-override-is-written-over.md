# An override that nobody saw was written over

**Found by.** The author of the fix for [gateway-data-follows-the-directory](gateway-data-follows-the-directory.md).

**Showed.** A fan was stopped at its panel while its gateway was down, and the gateway came back without its files. The fan was written the shard's value, once.
A move to another gateway did the same even to a known override, since that gateway has no files either.

**Cause.** The gateway saw only that the register differed from its snapshot. So does one that owes a commit which was never written. Taking every
difference for an override would leave such a commit unmade: dampers open and the fan off.

**Fix.** With each request for a [lease](old-gateway-writes-after-a-forced-move.md) the gateway says what it last wrote to each register, and it does so before it
says that a part is applied. The shard logs that (`Leased`, cluster version 3) and gives it back in the roster, where it stands in for whatever the disk lacks.
New hardware, as after `rouse replace`, begins without it.

**Cost.** One fact for each change of a wired output. A drive that forgets its setpoint while its gateway loses its files is now an `override`, as it is when the files are kept.
A backup does not carry the record, so a restore into empty coordinators whose gateways have lost their files too writes the backup's values.

**Tests.** `OverrideTest.aGatewayThatWasDownAndHasLostItsFilesLeavesItToo` and the two after it, and `WiredEditTest.anOverrideOutlastsAMoveButNotAReplacement`.
`WiredFanTest.aGatewayThatLosesItsDiskKeepsTheFansOverrideValueAndHolds` replaces a test that demanded the write over a changed register.
