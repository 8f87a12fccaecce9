# A cut-off leader gives stale records as whole

**Found by.** An independent test of the records, on real processes.

**Showed.** The history and the audit lacked commits that a new leader had confirmed, and did not say so.

**Cause.** A search read the local copy without proving that its node still led.

**Fix.** A search, and `/metrics/points`, first waits for a new entry to commit. The catalog has no empty entry, so it logs its directory unchanged.

**Cost.** One entry for each page. Its time was not measured.

**Tests.** `ProvenRecordsTest`, and `checks/bugs/run cut-off-leader-gives-stale-records-as-whole`.
