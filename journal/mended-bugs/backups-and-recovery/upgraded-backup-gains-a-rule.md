# A backup from just after an upgrade can restore other rules

**Found by** the author of the fix for [old backups](old-backup-with-bars-is-refused.md), and shown by an independent test.

**Showed.** A label `x|y` kept a room out of a template in 0.4.0. The upgraded cluster took a backup before any `apply`. In a new cluster that restored it, the rule fired for that room too.

**Cause.** Where the bags fit both readings of labels, the backup's format decides, and that is the new one.

**Fix.** A backup compares both readings with the plans that the buildings run. If the old one is nearer, it gains the file `rules/labels-as-in-0.4.0.rules`.

**Cost.** A backup of a site with a bar in `devices.csv`, or a variable in a label test, fetches the plans and reads the site once or twice more.

**Tests.** `LabelReadingTest`, and the case of this name.
