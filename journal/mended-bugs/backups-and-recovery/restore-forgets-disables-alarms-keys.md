# A restored cluster forgot disabled rules, alarms and keys

**Showed.** A disabled rule fired, an open alarm was gone, and a key committed twice.

**Cause.** The backup held none of them.

**Fix.** From cluster version 3 it holds all three, as of each building's moment. A restore adds them to those that the shard has. An older backup still restores, and the answer lists what it lacks.

**Cost.** A backup grows by the answers of the last 11 minutes. It restores only into a cluster of version 3.

**Tests.** `BackupContentsTest`.
