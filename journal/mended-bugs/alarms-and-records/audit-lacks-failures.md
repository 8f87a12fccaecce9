# The audit lacked some failures of `manual` and `safety` work

**Problem.** The independent check's `audit-lasts` failed with seeds 73101 and 73102. Each had one command with no reason, at `manual` or `safety`, that a new leader aborted and that the audit lacked.

**Cause.** The audit goes by the priority in the logged decision, and only a running transaction set it. So it also lacked refusals, missed matches of `safety` rules and superseded follow-ups.
Once the check demanded every outcome of a `safety` rule, the same two records lacked 13 and 20 more.

**Mend.** Each of those decisions has its priority. A new leader finds it in the fact that the transaction began with, from cluster version 4 on. `AuditedFailuresTest` tries all but the follow-ups.
