# A pause swallowed safety matches

**Showed.** Smoke and a staff call during a pause left no record and no alarm. Nor did an event that expired in one.

**Cause.** Rules were not reviewed in a pause, and samples were neither logged nor looked at.

**Fix.** `PausedMatch` follows each rule over the bags as they would be with what devices say. At first it saw only a device's first few samples, since a device repeats those until they are logged. So a paused shard now acknowledges samples, which the resumption would wipe anyway.

A `safety` rule that is due for a second in a pause raises `blocked` before it is `missed`, as at any other time. One on an event raises `missed` at once, since no event outlasts a pause.

**Cost.** After a failover within the pause, a match on an earlier reading has its `blocked` alarm but no `missed` record. A device that is not heard at all during the pause still loses its events at `resume`.

**Tests.** `PausedMatchTest`.
