# A forced shard that restarted at once was not paused

**Showed.** It committed on a log that lacked a commit.

**Cause.** That it had been forced was only in memory.

**Fix.** The snapshot that forcing writes says so, until the pause is applied.

**Cost.** One field in a snapshot's header.

**Tests.** `ForcedRecoveryTest`.
