# A put to another site was lost after a vouch

**Found** by a trial of 0.5.0 on real processes.

**Showed.** After `rouse vouch` for an old disk, and before the operator could pause, a commit put a tuple to the data centres. Its part showed `applied`, and the tuple never arrived.

**Cause.** The old disk used the lost life's term again, and so its parcel numbers. The receiver took them for repeats, and confirmed them.

**Fix.** A `vouch` against a witness makes a new epoch's pause the first entry, as a forced recovery does. That leaves the old disk which serves before any witness objects. So a parcel also names the leader that numbered it, and a receiver compares numbers only within one such origin.

| Passed over | Why |
|---|---|
| Numbering the queue again at the pause | The parcel may be shipped and confirmed before the witness is heard. One that had arrived would come twice. |
| Numbers from the date | Every leader's clock would have to be right, where now only that of a new epoch must. |

**Cost.** The building is paused until `resume`. A parcel grows by 10 bytes. A receiver keeps up to 17 receipts for each sender, from cluster version 7. Beyond 16 leaders the lowest are merged, and compared by number as before.

**Tests.** `AccusedDiskTest#aVouchAgainstAWitnessPausesThatBuildingInANewEpochAndFreesNoOther`, `#aPutToAnotherSiteFromADiskThatNobodyKnewToBeOldArrives`, and `ParcelReceiptsTest`.
