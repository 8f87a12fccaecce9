# A full disk deletes records before their time

**Found by.** A reading of the manual against the promises.

**Showed.** A lone coordinator with a nearly full disk loses its oldest history and trends. A backup has neither.

**Cause.** It gives them up so that the log and the audit can still be written.

**Fix.** None: it is open. Answers say that some are missing, and with several replicas they are copied back.

**Tests.** `ProvenRecordsTest.aLoneMemberKeepsItsTrendsThroughAFullDisk`, which is expected to fail.
