# One full disk hides trends that others hold

**Found by.** An independent test of the records, on real processes.

**Showed.** A leader whose disk had been nearly full gave 5 or 0 of 15 readings as complete.

**Cause.** What was given up for space counted as expired.

**Fix.** The [ledger](missing-audit-file-passes-for-whole.md) does not excuse it, so answers are incomplete. Every 30 s the member looks whether 10% or 4 GiB is free, and then copies it back. "There is no trend" also says if some are missing.

**Cost.** Meanwhile the leader answers from its own disk, and does not pass the search on.

**Tests.** `ProvenRecordsTest`, and `checks/bugs/run one-full-disk-hides-trends-that-others-hold`.
