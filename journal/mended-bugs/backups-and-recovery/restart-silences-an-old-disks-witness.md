# A restart silenced an old disk's witness

**Found** by a trial of 0.5.0 on real processes.

**Showed.** A gateway that booted late stopped a building on an old disk. After a plain restart the building served, and a token was taken twice.

**Cause.** The accusation was in memory. Terms of two histories were compared, so one term on the old disk made it look newer than the witness's mark, which was then overwritten.

**Fix.** The disk lists its lives and where each ended, and keeps what was said against it, a gateway's word of a move included. A witness gets a new mark only after its own has been judged. A `vouch` no longer silences a witness that is heard after it. See [the design](../../decisions/replication/what-a-witness-said.md).

**Cost.** One small synced file at each start of a site's coordinator, written while it listens anyway.

**Tests.** `AccusedDiskTest#anAccusationOutlastsARestartWithoutItsWitness`, `#aWitnessStillCountsAfterTheDiskHasLedLaterTerms`, `#aWitnessKeepsItsWordForTheNextCopyOfThatDisk`, `#aVouchAgainstNoWitnessServesAtOnceAndSilencesNoLaterOne`, and `GatewayAsWitnessTest#aGatewaysWordOfAMoveOutlastsARestart`.
