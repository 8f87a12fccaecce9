# A missing newest log file went unnoticed

**Showed.** A lone node started without it, lost a commit and gave its id out again.

**Cause.** Each segment names the one before, and nothing named the last.

**Fix.** An empty file `newest-N` is synced before anything in segment N is promised.

**Cost.** One more sync at each start and for each 4 MB of log.

**Tests.** `NodeLogTest`.
