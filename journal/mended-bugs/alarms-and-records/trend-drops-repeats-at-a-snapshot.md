# A trend dropped repeats at a snapshot

**Found by.** A trial of records, on real processes.

**Showed.** A rule counted 240 pulses, and their trend had 239, and said that it was complete.

**Cause.** A snapshot ends a volume, also within a tick. Equal samples that two volumes had in one tick passed for copies, even if the volumes shared no log entry.

**Fix.** Samples can be copies only if their volumes' log ranges overlap. That holds for a search, a merge and the unwritten samples.

**Cost.** None measured.

**Not changed.** Volumes do overlap after a replay or a copy. Samples have no log index, so equal ones within the one tick at which such an overlap begins or ends can still pass for copies.

**Tests.** `TrendStoreTest.equalEventsOfOneTickAreKeptThoughSnapshotsPartThem`. `everyReadingComesBackOnceExactlyAndInOrder` imitated a replay by giving old samples under new indexes, which no log does. It now replays them under their own.
