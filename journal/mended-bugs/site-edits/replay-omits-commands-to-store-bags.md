# A replay left out commands to store bags

**Found by.** An independent test of `rouse replay`.

**Showed.** A person had set a mode. An edit of the rule that reads it "would have done the same".

**Cause.** Only puts, holds and releases on devices were played.

**Fix.** All that a commit changed is played. A `get` and a `put` that differ only in their last field become a `set`, since the replay starts from other tuples. The audit lacks programs' commits to store bags, so those come from the history. A transaction that the version in force refuses is listed, and the command exits with 1.

**Cost.** A search of each building's history for each store bag that the edit concerns. Programs' commits that are older than the history are not played, and the answer says that it is incomplete.

**Tests.** `RecordedLinesTest`, and `ReplayTest#aTransactionIsPlayedWholeWithItsStoreBagsAndStages`.
