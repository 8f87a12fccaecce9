# The steps of a recovery could not be followed

**Showed.** Nothing showed the highest applied index, the line about copied history was not always logged, and a lone node did not restart without `--replicas 1`.

**Cause.** The steps leant on things that an operator could not see.

**Fix.** Forcing finds the newest log itself, the status waits for the history, and a node that has a cluster needs no `--replicas`.

**Cost.** None.

**Tests.** `ForcedRecoveryTest`, `AuditTrailTest`, `test_recovery.py`.
