# A look-up hides a site that is cut off

**Found by.** An independent test of the records, on real processes.

**Showed.** A key that was used in two buildings was `aborted` at one coordinator and `committed` at another.

**Cause.** Once any building had an answer, those out of reach were left out in silence.

**Fix.** The answer names them in `missing`, and `rouse outcome` says so. A 503 was passed over: one site's line would end every look-up that names no building.

**Cost.** One more field in an answer.

**Tests.** `TransactionRoutesTest`, and `checks/bugs/run key-lookup-hides-a-cut-off-site`.
