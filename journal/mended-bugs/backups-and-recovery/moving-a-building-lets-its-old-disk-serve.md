# Moving a building let its old disk serve

**Found** by a trial of 0.5.0 on real processes.

**Showed.** A site's only coordinator was refused, since its gateway had seen commits that the disk lacked. The operator moved the building to the data centre. The old disk led and was copied, and a token was taken twice.

**Cause.** Whether a member was judged went by the directory's placement. A move changes that at once, while the old disk is still the only voter. For the same reason a building gave out no marks while a move was pending.

**Fix.** It goes by the log: a member at a site is judged, and gives out marks, for as long as it is the only voter. `vouch` is taken during a move if a witness has objected, or the move could never end. See [the design](../../decisions/replication/what-a-witness-said.md).

**Cost.** Such a move waits for the latest disk or for `vouch`.

**Tests.** `AccusedDiskTest#aMove…` (four) and `#commitsDuringAMoveThatIsStuckHaveWitnesses`.
