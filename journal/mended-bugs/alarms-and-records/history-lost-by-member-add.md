# Changing members or disks lost the history

**Showed.** Three quick additions, or disks replaced as soon as the status allowed, lost most decisions.

**Cause.** The history is in no log, and nothing waited for it to be copied.

**Fix.** Heartbeats say whose copy is incomplete. A former member keeps its files until the new ones are whole, and no node is safe to restart without a majority of whole copies besides.

**Cost.** Moves and restarts in turn wait for the copying.

**Tests.** `AuditTrailTest`, `SeededLifeTest`.
