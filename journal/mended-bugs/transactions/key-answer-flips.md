# A key's answer changed at a failover

**Showed.** A key was used again after 20 minutes and committed. After a failover its answer was the abort of its first use.

**Cause.** Answers expired by the page, and a replica that starts from a snapshot begins a new page, so replicas forgot at different times. One that had both answers gave the older.

**Fix.** Each answer is forgotten 11 minutes after its own entry, on the log's clock. Of two that 0.2.0 has logged, the newer counts.

**Cost.** A quiet shard used to remember a key for longer than the 11 minutes that are documented. It no longer does.

**Tests.** `KeyBookTest`.
