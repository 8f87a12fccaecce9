# The manual said that events outlast the upgrade from 0.1.0

**Found by.** A tester of the operator's tools, on real processes.

**Showed.** Two presses with `expires_s` of 600 were gone at the boot of the new firmware, within 30 s. Those that never expire stayed.

**Cause.** That upgrade stops the whole shard and restarts each device. Nobody then knows an event's age, so it expires: keeping it could open a door for a badge that was shown hours ago.

**What changed.** Only the manual, which now says so, and to let rules take such events first. The product is as it was, and there is no new test.
