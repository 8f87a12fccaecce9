# A request that waits for a blank device keeps it from joining

**How it shows.** A wiped pump is owed a `comfort` release and a `safety` put, and a `safety` request that reads the pump is waiting. The pump boots, and the put is delivered. The release is delivered only when the request has aborted with `unreachable`, 21 s later, and the snapshot follows that.

**Found by.** Seed 11 of `rouse soak --owed`. The test passes on 0.5.0.

**Cause.** The request kept its claim on the bag while it waited for a vote. The device could not vote before its snapshot, the snapshot waited for every delivery, and the lower delivery waited for the bag.

**Fix.** Such a request waits with no claim.

**Test.** `OwedFindsTest#aRequestThatWaitsForABlankDeviceDoesNotKeepItFromJoining`.
