# A leader and its followers differed during an upgrade

**Found by.** The author of a fix that needs cluster version 3.

**Showed.** By reading. It was never released.

**Cause.** A leader applies each fact as it proposes it, and did so by the newest cluster version. Its followers went by the entry's. While the cluster was still at version 2, a fact whose effect had changed left them in different states.

**Fix.** `Proposals` fixes an entry's version before its first fact, and the leader applies by that. The version rises only between entries.

**Cost.** A leader takes up a new version up to one entry late.

**Test.** `RisingVersionTest` raises the version at many moments around a join, whose effect differs, and compares the leader with its successor.

**What version 2 keeps** is in [old-bugs-last-through-an-upgrade](old-bugs-last-through-an-upgrade.md).
