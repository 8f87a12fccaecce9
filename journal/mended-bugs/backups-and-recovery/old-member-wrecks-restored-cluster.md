# A node of the lost cluster corrupted the restored one

**Showed.** A node came back with its old disk after a restore, and its log was taken for part of the new one.

**Cause.** Two foundings have the same names, terms and indexes.

**Fix.** A cluster draws an identity at its founding, or at its upgrade to version 3, and it ends each message between coordinators. A node of another cluster stands apart and says what to do. A disk from before an upgrade names no cluster, so an upgraded cluster cannot tell its own from another's. Treating all such disks as foreign was rejected: a power cut during the upgrade would have emptied every member.

**Cost.** 19 bytes a message between coordinators.

**Tests.** `CatalogEpochsTest`, `SeededLifeTest`, `test_recovery.py`.
