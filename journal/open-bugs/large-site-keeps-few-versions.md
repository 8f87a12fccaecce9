# A large site keeps few versions

**Found** in a trial of 0.5.0 on real processes.

**Shows.** With 10 MB of files, `rouse rollback 1` is refused after eight edits. The manual says that 50 versions are kept.

**Cause,** by reading. `CatalogState.apply` drops versions, down to two, while their compressed sources exceed 32 MiB.

**Test.** `KeptVersionsTest`, expected to fail.
