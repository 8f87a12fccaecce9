# A damaged newest audit file passes for a whole audit

**Found by.** An independent test of the records, on real processes.

**Showed.** With one replica and one wrong bit, the audit had 0 of 15 work orders, with `missing: []`.

**Cause.** An unreadable last file was taken for one that a crash had torn.

**Fix.** The entries at hand must meet the [ledger](missing-audit-file-passes-for-whole.md) up to the snapshot. A torn file leaves no gap, since the log still has its entries.

**Tests.** `ProvenRecordsTest`, and `checks/bugs/run damaged-newest-audit-file-passes-for-whole`.
