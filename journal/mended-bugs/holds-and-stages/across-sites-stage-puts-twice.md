# A stage across sites put its token twice

**Found by** a trial of 0.5.0 on real processes.

**Showed.** With `across sites`, a stage that commanded a valve and gave a token back to the other site left two or three tokens. No fault was needed.

**Cause.** The follow-up was an ordinary program, so its put went as a parcel. A parcel strikes off nothing, and the other building then carried out its own waiting part too. The same could happen just after a move, while older parcels were queued.

**Fix.** A follow-up binds every line (`Program.ofStage`). It still waits for older parcels to the same bags.

**Cost.** None.

**Tests.** `PutAtAnotherSiteTest#aStageAcrossSitesPutsOnceAtEach`.
