# `compare` agreed with a hold that `resume` then ended

**Found by.** A tester of the operator's tools, on real processes.

**Showed.** A `safety` rule held a door's `momentary` release open. `compare` had no finding, so a plain `resume` went ahead, and the hold was gone.

**Cause.** The comparison took every long hold for one that outlasts a join. A join gives a momentary point none.

**Fix.** Such a point is compared with having no holds, so one that has any is `held`. Where the firmware cannot tell its holds, the store's word is taken.

**Cost.** `resume` needs `--yes` then.

**Test.** `BackupContentsTest.aHoldOnAMomentaryPointIsAFindingSinceResumingEndsIt`. The case of older firmware has none.
