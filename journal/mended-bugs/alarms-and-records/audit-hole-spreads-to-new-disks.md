# A hole in the audit spreads to new disks

**Found by.** An independent test of the records, on real processes.

**Showed.** One replica lost a file. After the other two disks were replaced in turn, 5 of 15 work orders were gone, and the audit called itself whole.

**Cause.** A new disk stopped copying at the first member that called itself whole.

**Fix.** It asks every member, and takes over their [ledger](missing-audit-file-passes-for-whole.md)s. The member with the hole notices it too, and is not safe to rely on until it has asked the others.

**Cost.** A round of copying waits 2 s for each silent member, which is then asked every 30 s.

**Tests.** `ProvenRecordsTest`, and `checks/bugs/run audit-hole-spreads-to-new-disks`.
