# Forcing recovery wiped shards that were serving

**Showed.** `--force-recovery` on a node with stale copies also forced shards that had a leader elsewhere, and their commits vanished.

**Cause.** A holder that was voted out keeps its copy, and forcing looked once at that copy's own idea of a leader.

**Fix.** Heartbeats say who leads and where each leaderless log ends. `ForcedRecovery` watches for 3 s, takes only a group that nobody led and whose live members are too few to elect, and leaves it to the newest log.

**Cost.** Forcing takes 3 s longer.

**Tests.** `ForcedRecoveryTest`, `SeededLifeTest`.
