# An old disk split a grown cluster, and a wiped node never rejoined

**Showed.** A founder with a disk from when it was alone served beside the grown cluster. With a directory that listed none of the present members, a node never caught up.

**Cause.** A stale directory decided who might deliver the next one.

**Fix.** A node that is out of touch with the catalog takes a newer directory from any coordinator that it does not know to be removed. A group of one leads only after word from most of the coordinators that its node knows of.

**Cost.** With one replica and two coordinators, a shard that restarts waits for the other node, or for `--force-recovery`.

**Tests.** `CatalogEpochsTest`.

**A bug of the fix.** A lone node whose first cluster file had listed three never led again, and its advice, to take the others out of the file, did not help:
its directory was counted too. Only the file counts now, since a node cannot dial what the file lacks (`FirstStartTest`).
