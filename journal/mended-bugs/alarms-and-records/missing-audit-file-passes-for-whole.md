# A missing audit file passes for a whole audit

**Found by.** An independent test of the records, on real processes.

**Showed.** After a power cut, a leader that had lost one file gave 10 of 15 work orders, with `missing: []`.

**Cause.** A store took itself for whole on the word of its newest file, and asked the others only once.

**Fix.** Each volume carries a `Ledger`: the entries that some member has had records of, and those that are excused because they expired or predate cluster version 4. Each answer checks that the entries at hand and the excused ones
run from the log's start without a gap. An expired file is deleted only once its excuse is on the disk. A member that lacks something goes on asking. If nobody has it, restarts are safe again, but answers stay incomplete.
Stopping the node was passed over: a lone coordinator would stop its plant for the sake of an old record.

**Cost.** One more field in a volume, whose format number is unchanged. A loss that nobody can mend marks every answer of that store until it would have expired, whatever time is asked for.
0.4.0 kept no ledger, so the loss of its oldest file before the upgrade looks like expiry. It is still copied back if another member has it.

**Tests.** `ProvenRecordsTest`, which deletes, cuts and flips bits in each audit file, and `checks/bugs/run missing-audit-file-passes-for-whole`.
