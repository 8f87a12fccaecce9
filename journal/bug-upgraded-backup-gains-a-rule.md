# A backup from just after an upgrade can restore other rules

**Found by** the author of the fix for [old backups](bug-old-backup-with-bars-is-refused.md), and shown by an independent test. The bug is open.

**Showed.** A label `x|y` kept a room out of a template in 0.4.0. The upgraded cluster took a backup before any `apply`. In a new cluster that restored it, the rule fired for that room too.

**Cause.** Where the bags fit both readings of labels, the backup's format decides, and that is the new one.

**Fix.** None yet. The backup has to say which reading was in force.

**Test.** The case of this name is expected to fail.
