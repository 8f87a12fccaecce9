# A restarted gateway never served its cell again

**Found by** `soak` seed 87001384, through `no-progress`.

**Cause.** A gateway that has no shards yet asked only the coordinator that had last answered, to save connections. Here that one had been removed from the cluster and had lost its disk.
It answered that it had nothing newer, and could never learn more.

**Fix.** After 5 s of that, the gateway takes turns with the first three coordinators that it would have asked.

**Cost.** A gateway that waits for its first site keeps up to four connections. If all of those coordinators are ignorant for good, it still waits.

**Test.** `DirectoryTest#aGatewayDoesNotStayWithACoordinatorThatNeverLearnsOfItsCell`.
