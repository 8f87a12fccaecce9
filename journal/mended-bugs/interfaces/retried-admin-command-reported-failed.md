# Commands took effect and exited with 2

**Showed.** `token create`, `token revoke` and `alarms --acknowledge` were repeated after a lost answer, and the refusal of the second try was reported as bad input.

**Cause.** None of them was safe to repeat. Nor was `member remove`, and a restore could report a mistake after it had paused its buildings.

**Fix.** Revoking a revoked token succeeds. For the others, a refusal that follows an unanswered try is reported as unknown, with exit code 1. A restore that fails after pausing says that it has paused.

**Cost.** A real mistake that follows a 503 also exits with 1.

**Tests.** `ClientFailoverTest`, `AnswersOnABadDayTest`, `RevocationTest`, `BackupContentsTest`.
