# Small files pushed the history out

**Found by.** The author of the fix for [failed-history-writes-push-out-the-history](failed-history-writes-push-out-the-history.md), by reading. Tests then showed it.

**Showed.** With room for five files, 20 failed syncs of one decision each deleted the thousand decisions before them. So did 20 restarts. A building keeps 256 files, so a disk
that failed a sync every 5 s would have cost its node the whole history in about 20 minutes, where 256 MiB are promised.

**Cause.** The limit was a number of files, and each failed sync, restart or gap ends a file early. The earlier fix passed over only the files that hold nothing.

**Fix.** The limit is in bytes. A file counts for its size, and for at least 4 KiB, which bounds their number. Nothing new is stored.

**Cost.** A node asks for each file's size as it starts.

**Tests.** In `HistoryTest`: `syncsThatFailAndLeaveSmallFilesDoNotPushOutWhatIsKept`, `restartsDoNotPushOutWhatIsKept` and `theLimitHoldsThroughRestarts`.
