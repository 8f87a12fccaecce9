# A node with a hung disk hid a new building

**Found by.** The tester of the fix for [hung-disk-counts-as-spare](hung-disk-counts-as-spare.md), which brought it.

**Showed.** An `apply` no longer waited for that node. It stayed ready, left out the new building's alarms, and answered 404 for a committed key. Revocations still waited for it.

**Cause.** A node uses a directory only once it is on its disk, and its API did not know that it counted as down.

**Fix.** While its disk hangs and a peer has a newer directory, it answers 503 and ends its streams. A revocation treats it as a node that is down.

**Cost.** None.

**Test.** `HungDiskTest.aNodeWithAHungDiskAnswersNobodyFromADirectoryThatItCouldNotReplace`. The revocation was tried only by the bug's script.
