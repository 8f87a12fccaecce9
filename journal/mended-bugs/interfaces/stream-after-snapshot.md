# The stream lost outcomes after restarts in turn

**Showed.** A reader 2,000 outcomes behind was told of a gap.

**Cause.** A replica remembers no decision from before the snapshot that it started from.

**Fix.** `ShardService` fills such a gap, within the last 4,096, from the history.

**Cost.** Such a page is read from disk.

**Tests.** `WholeHistoryTest`.
